# A DELETE that thinned a table erased its view's history

**Found** by a model-run outside test of clients' records. `time NOT IN (SELECT min(time) ...)` deleted no row, and 335 of 365 buckets.

**Cause.** The subquery sees no expired rows, but its values became a condition on time, which also reaches expired buckets.

**Fix.** Such a `DELETE` stops at the oldest live row, unless the subquery only names what to delete (`ExpiringSubqueries`).

**Test.** `ExpiryBoundariesTest.aSubqueryOfLiveRowsRemovesOnlyTheExpiredBucketsThatItNames`.

**Two more,** found by a model-run outside test of that fix.

- The same question, asked with `EXCEPT` or a `LEFT JOIN`, still erased the buckets, since only filters were examined. Every step is now, and one that is not known to be harmless spares them. `RollupHistoryTest.aSubqueryThatMissesExpiredRowsErasesNoBucket`.
- The cut also spared rows that a shorter TTL only hid, and those came back. It now lies at the oldest row that is kept. `RollupHistoryTest.aDeleteThatSparesBucketsStillReachesHiddenRows`.

A test of those fixes found that `< ANY` passed for naming, and that a plain scalar subquery or a `UNION` no longer did. `oneThatNamesASeriesErasesItsBuckets` guards the second.
