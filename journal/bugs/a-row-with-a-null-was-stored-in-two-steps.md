# A row with a NULL was stored in two steps

**Found** by a model-run outside check of clients' histories. An upsert that timed out erased the old value without storing the new one, and two at once left a row that nobody wrote.

**Cause.** `Clearing` removed the values that it had read by a correction, and then sent the other fields as a write. Nothing guarded the gap, nor the time since the read.

Another such test found a NULL lost beside an `UPDATE`, whose value was only staged when the gateway read.

**Fix.** One listed correction clears and sets each row. Doing so for every NULL was the first plan, but a plain `INSERT` must work without coordinators.
So rows that clear nothing still go by a write. A hint names the cleared fields, the owner checks that they are empty (`EmptyFields`), and only a refusing region's rows go by a correction. An owner of 0.5.0 ignores the hint.

**Test.** `ClearingTest`.
