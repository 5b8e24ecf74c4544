# One backup kept every database from deleting expired rows

**Found** by a model-run review of our fix for rows that expire during a backup. A forgotten, suspended backup could fill the disks.

**Cause.** Probes carried one time by which the whole cluster could delete.

**Fix.** They name the databases that are held (`RowsForBackups`). If the disks are full, a backup that holds a table with a TTL is cancelled once it is suspended or has stood still for an hour. A model-run outside test then found a backup that waited for room to flush, while the shorter TTL that would make room waited for it. Such a backup gets 15 s. Letting go of the rows in silence would break the backup's promise.

**Test.** `ExpiryBoundariesTest.aBackupKeepsNoRowsOfOtherDatabases`, `aSuspendedBackupGivesWayOnFullDisks` and `aBackupThatCannotFlushGivesWayToAShorterTtl`.

## Two related leads

- **Full disks do not rewrite a file with some live rows.** This did not repeat where writes have filled the disks, since objects may use most of the reserve (`disksThatRefuseWritesStillRewriteAFileWithSomeLiveRows`). If another program takes the reserve too, the rewrite waits for room: the old file may go only once the new one is durable (S14).
- **A failing aggregate stops its table's expiry.** It does (`RollupTest.aBucketThatOverflowsKeepsItsRowsUntilItIsDeleted`), and no safe fix exists. Deleting those rows would lose a bucket that a correction can still save (S22). `system.rollups` and the log name the bucket.
