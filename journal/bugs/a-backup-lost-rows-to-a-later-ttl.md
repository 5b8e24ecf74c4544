# A backup lacked the rows that a later, shorter TTL hid

**Found** by a model-run outside test of clients' records. A restore with `--ttl none` lacked most of a year.

**Cause.** The backup recorded each table's oldest row by the TTL at its end.

**Fix.** It goes by the TTL at its start. Regions keep those rows until the backup ends, even if the database has no undrop window.

**Test.** `ExpiryBoundariesTest.aBackupHoldsTheRowsThatALaterTtlHides`.
