# A restore dropped a view's expired buckets unasked

**Found** by a model-run outside test of the operator's tools. A restore without `--ttl` succeeded with one of a materialized view's six buckets.

**Cause.** `Restore.CheckTtl` looked only at the table's own TTL and rows.

**Fix.** It also searches each view for a bucket that has expired since the backup.

**Test.** `WholeBackupTest.aRestoreAsksOnlyOnceAViewsBucketHasExpired`.
