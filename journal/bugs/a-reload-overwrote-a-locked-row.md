# A reload overwrote a locked row

**Found by** a model-run outside test of the core.

**Showed.** A transaction read a table with `FOR UPDATE`, truncated it and loaded what it had read. An upsert that came between the read and the `TRUNCATE` was acknowledged, and lost.

**Cause.** `TRUNCATE` and `DROP` forgot the block's rows, and with them the values that its commit would have compared. The watch for later writes began only there.

**Fix.** The statement notes the regions' write counts, and then compares those rows. The leader checks the counts under the hold, also for a table that the block ends (S19).

**Test.** `LocksTest.aReloadFailsIfARowThatItLockedWasWritten` and `alsoIfThatWriteComesDuringItsCommit`.

**Cost.** Such a commit holds its table. A leader of 0.5.0 ignores the counts, so until it is upgraded a write during the commit can still be removed.
