# A DELETE that thinned a table erased its view's history

**Found** by a model-run outside test of clients' records. `time NOT IN (SELECT min(time) ...)` deleted no row, and 335 of 365 buckets.

**Cause.** The subquery sees no expired rows, but its values became a condition on time, which also reaches expired buckets.

**Fix.** Such a `DELETE` stops at the oldest live row, unless the subquery only names what to delete (`ExpiringSubqueries`).

**Test.** `ExpiryBoundariesTest.aSubqueryOfLiveRowsRemovesOnlyTheExpiredBucketsThatItNames`.
