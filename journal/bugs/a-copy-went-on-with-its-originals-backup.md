# A copy went on with its original's backup

**Found** by a model's reading of rule S17, and reproduced on real processes.

**How it showed.** A cluster was copied in the middle of a backup, and the copy could reach the backup's folder.

- If the original had finished, the copy failed and rolled back. That deleted the tables of the finished backup, which no longer restored.
- If both went on, they wrote the same notes. The original's backup succeeded with a row that was written only to the copy.

**Cause.** Both had the job's id, and a backup owns all files under its id.

**Fix.** A rollback spares the tables that a complete backup's header names. A leader that may be a copy, and that no process on record has called, begins each running backup again under a new id.
The two are then rivals for one folder, of which the second to end fails.

**Rejected.** Failing the backup would fail it after every blackout too. Planning it anew would let a month-old copy add a backup to the folder, and prune the original's.

**Cost.** After a blackout a backup reads its objects again, and leaves its first try's notes. One that had written its header in the moment before the blackout reports a failure, though it is whole.

**Tests.** `CopiedBackupTest`, and `RebootedCoordinatorsTest.aBackupEndsAfterABlackout` for a cluster that is no copy.

## Two more cases

**Found** by a model-run outside test of that fix, on real processes.

- A backup that waited for its turn ran in the copy as it was. It took the original's latest backup for its own, and its `--keep` deleted it. The folder then restored 100 rows of 150.
- A copy's backup failed only at its end, and left objects under names that the original used after its next restart. All of the original's backups to that folder then failed.

**Cause.** The fix treated only the steps that write, and only the last of them looked for a rival.

**Fix.** A leader that may be a copy cancels each backup that has not planned, and lets a complete one end without pruning.
That last is a precaution: pruning already stops if the latest header is another's. A backup that finds a later header when it claims the folder fails before it copies anything.

**Cost.** After a blackout, queued backups must be run again, and old ones stay until the next `--keep`. Each incremental backup lists the folder's headers once more.

**Tests.** `CopiedBackupTest.theCopyAddsNoObjectsOnceTheOriginalHasFinished`, and in `RebootedCoordinatorsTest`, `aBackupThatHadNotBegunFailsAndDeletesNothing` and `aCompleteBackupLeavesItsPruningToTheNext`.

Two cases remained: [before cluster version 4](a-backup-was-shared-before-version-4.md), and [a copy that goes first](a-copys-objects-failed-the-originals-backups.md).
