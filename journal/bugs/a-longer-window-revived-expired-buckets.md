# A longer undrop window revived expired buckets

**Found** by a model-run review of expiry. After a view's shorter TTL had become final, a longer `undrop_window` let it be taken back, though the buckets might be half deleted.

**Cause.** `AlterDatabase` settled the table's shortening, but not those of its views.

**Fix.** It settles each.

**Test.** `ExpiryBoundariesTest.aLongerWindowBringsNoExpiredBucketBack`.
