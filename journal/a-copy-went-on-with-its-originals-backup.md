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

**What stays.** Before cluster version 4 the id stays, so only the first fix holds.

**Tests.** `CopiedBackupTest`, and `RebootedCoordinatorsTest.aBackupEndsAfterABlackout` for a cluster that is no copy.

**Still open.** A model-run outside test found two more cases, for which no fix was tried.

- A backup that had not been planned runs in the copy as it is, and its `--keep` deletes the original's newer backups.
- A copy's failed backup leaves objects under names that the original uses later. The original's backups to that folder then fail.
