# An owner of an earlier release deleted rows that a backup needed

**Found** by a model-run outside test of recent fixes. During an upgrade, a TTL was shortened while a backup ran. The backup succeeded, and lacked the rows that the new TTL had expired.

**Cause.** `OwedRows` is a hint, which owners of 0.4.0 and 0.5.0 ignore.

**Fix.** An owner deletes rows only by committing a manifest. If such an owner commits one after a shorter TTL has become final, the leader first cancels each backup that is owed those rows. Within the undrop window 0.5.0 keeps the rows, so the backup goes on.

**Rejected.** Refusing the commit would stop the region's flushes, including the one that the backup needs. Delaying the `ALTER` would hold the table's lock for the whole backup.

**What remains.** Such an owner also deletes the rows that expire during the backup under an unchanged TTL. Only `restore --ttl none` would have shown them.
The leader cannot prevent that, since the owner hides and deletes by the same clock: an earlier time would show expired rows. Cancelling here too would fail every backup of a table with a TTL during an upgrade, because the backup's own flush may delete.

**Test.** `ExpiryBoundariesTest.aBackupFailsIfAnEarlierReleaseMayHaveDeletedItsRowsByAShorterTtl`.
