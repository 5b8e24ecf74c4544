# An alteration passed for a truncation

**Found by** a model-run outside test of the fix for a batch's subquery that outlived a truncation.

**How it showed.** A driver's `INSERT` with a subquery on its own table got "the table changed" when an unused field was renamed or dropped, or the TTL was changed. Nothing was stored wrongly.
The fix brought that to single rows. `INSERT ... SELECT` had it already.

**Cause.** A gateway could tell only that a table had changed by more than new columns, not whether it had been truncated.

**Fix.** From cluster version 4 on, a table's schema says since which version it has only been altered. Rows may be stored if their table has kept its rows and the columns that they write, since the `INSERT` could then have come first.
Any other change leaves the new number at zero, which claims nothing.

**What failed.** The first form took every change of the TTL for an alteration. A tester of the fix shortened it and raised it again, and the `INSERT` stored copies of the rows that had expired.
A longer TTL now claims nothing. `HeldBatchTest.itIsNotStoredOnceARaisedTtlCouldKeepWhatHadExpired` failed before that.

**What was dropped.** Comparing the two schemas shows an alteration only if it was the one change between them. Comparing the regions needs them as of the read.

**Tests.** Two cases of `HeldBatchTest.itIsStoredIfSomeOrderExplainsIt` failed before the fix.
