# A backup lacked the rows that a later, shorter TTL hid

**Found** by a model-run outside test of clients' records. A restore with `--ttl none` lacked most of a year.

**Cause.** The backup recorded each table's oldest row by the TTL at its end.

**Fix.** It goes by the TTL at its start. Regions keep those rows until the backup ends, even if the database has no undrop window.

**What remains.** If a TTL is raised during a backup, the rows that expired between its start and that change are missing (`aBackupHoldsTheRowsThatExpireBeforeALongerTtl`). The change purges them, so that their times can be written again.

**Test.** `ExpiryBoundariesTest.aBackupHoldsTheRowsThatALaterTtlHides`.
