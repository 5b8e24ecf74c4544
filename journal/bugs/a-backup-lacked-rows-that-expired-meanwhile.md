# A backup lacked rows that expired while it ran

**Found** by a model-run outside test of upkeep. After `restore --ttl none` the oldest rows were missing, and their times were closed to writes.

**Cause.** A backup promises the rows that were live at its start, but regions went on sealing and deleting until they were copied.

**Fix.** Each probe says by which time rows may be deleted, and that time stays at the start of the oldest running backup (`RowsForBackups`). A node deletes by no later time than it was told, so a backup waits for nobody.

**Cost.** While a backup runs or is suspended, no table [that it covers](a-backup-stopped-all-expiry.md) frees the rows that expire meanwhile.

**Test.** `ExpiryBoundariesTest.aBackupHoldsTheRowsThatExpireWhileItRuns`.
