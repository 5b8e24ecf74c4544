# A row with a NULL was stored in two steps

**Found** by a model-run outside check of clients' histories. An upsert that timed out erased the old value without storing the new one, and two at once left a row that nobody wrote.

**Cause.** `Clearing` removed the values that it had read by a correction, and then sent the other fields as a write. Nothing guarded the gap, nor the time since the read.

**Fix.** One listed correction clears and sets each row.

**Test.** `ClearingTest`.
