# A change on full disks barred the drop that would free them

**Found by** a model-run outside test of hosts and disks.

**How it showed.** The disks filled during an `UPDATE`. Its rollback never ended, and `DROP TABLE ... PURGE` queued behind it.

**Cause.** Discarding or applying a staged correction needs room for a manifest, and the procedure kept its locks meanwhile.

**Fix.** A rollback waits for 10 s at most, and leaves the stage for its owner to discard. A purge overtakes a procedure that is stuck after its commit.

**Test.** `BlockCommitTest.anUpdateRollsBackOnFullDisks` and `aBlockWhoseDisksFillAfterItsCommitHoldsUpNoDrop`
