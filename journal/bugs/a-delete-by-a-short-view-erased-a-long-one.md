# A DELETE by a short view erased a long one

**Found by** a model-run outside check of clients' records.

**Showed.** `DELETE FROM fleet WHERE time < (SELECT min(time) FROM hourly)` deleted no row, and 334 of the 365 days of another view. `hourly` kept 30 days.
A count compared with a constant, a subquery in a sort key and an aggregate over a cross join did the same. A model-run outside test of the tools found the count in four more spellings, and a test of the fix found it compared with another subquery, and within a pair.

**Cause.** `ExpiringSubqueries` assumed that no materialized view expires. It also took any equality for naming rows, and an aggregate over a join for one over a single table.

**Fix.** A view counts by its own TTL. An equality names rows only if one side is a column of them. An aggregate, a sort with a limit or a window over a join spares the expired buckets.

**Test.** `RollupHistoryTest.neitherDoesOneOfAViewOrASummary`.
