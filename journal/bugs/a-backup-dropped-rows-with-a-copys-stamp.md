# A backup left out rows that bore a copy's stamp

**Found** by following the advice of an error in the simulator. A stamp that is ahead of the catalog fails a backup, which says to restart all nodes and run it again.

**Cause.** The restart clears the stamps of processes, but log records keep theirs until their regions flush. The next checkpoint took those records for later writes, and the backup succeeded without them.

**Fix.** An earlier owner's log ended before the checkpoint, so it is no longer cut. A backup that runs through the restart still meets those records in what it takes for the owner's log. So a rebuild passes on the stamps that it reads there, and the leader fails the backup.

**Test.** `CheckpointsTest.afterARestartItHoldsTheRowsThatWereLoggedUnderSuchAStamp` and the test after it.
