# A NULL waited for any UPDATE

**Found by** a model-run outside check of clients' histories.

**How it showed.** An upsert of a new row with a NULL waited 13 s for an `UPDATE` of old rows.

**Cause.** `EmptyFields` refused the write during any correction, and the row then queued behind that one.

**Fix.** It refuses only if the correction assigns that field at that time, and the row exists or may be added.

**Test.** `ClearingTest.aNullDoesNotWaitForAnUpdateThatCannotFillItsField`.
