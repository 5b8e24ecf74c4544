# An UPDATE failed on an expired row

**Found by** a model-run outside test of upkeep.

**How it showed.** After a restart, `SET w = 100 / v` failed on a row that no query showed.

**Cause.** A new process cannot rule out that its clock has leapt, so corrections cover all rows that it still stores.

**Fix.** If that fails, the owner stages again without those rows. Never covering them was ruled out, since a mended clock would bring deleted rows back.

**Test.** `HiddenRowsTest.aRowThatHasExpiredFailsNoUpdateAfterARestart`.
