# A backup lacked the rows that a later, shorter TTL hid

**Found** by a model-run outside test of clients' records. A restore with `--ttl none` lacked most of a year.

**Cause.** The backup recorded each table's oldest row by the TTL at its end.

**Fix.** It goes by the TTL at its start. Regions keep those rows until the backup ends, even if the database has no undrop window.

**A longer TTL, a second change or an `ALTER DATABASE`** still cost it rows, as the simulator and another outside test showed. The TTL at the start was inferred from the latest shortening, which those changes forget.
Now the first change records, in the schema, the oldest time that each running backup needs (`OwedRows`). Regions delete nothing later until that backup ends (`BackupHold`). Queries are not affected.

**Cost.** After a longer TTL, a write to the expired times needs their rows deleted, so it gets a 503 until the backup ends. The record is a hint, which nodes of 0.5.0 ignore.

**Rejected.** Making no expiry final during a backup is simpler, but a longer TTL would then show expired rows again.

**Test.** In `ExpiryBoundariesTest`: `aBackupHoldsTheRowsThatALaterTtlHides`, `aBackupHoldsTheRowsThatExpireBeforeALongerTtl` and `aBackupHoldsItsRowsAndBucketsAfterASecondChange`.
