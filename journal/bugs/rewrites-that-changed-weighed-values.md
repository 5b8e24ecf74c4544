# Rewrites that changed time-weighted values

**Found by.** A model-run outside test of queries.

**Symptom.** `HAVING status = 2` turned 15 minutes into 50. A join that read only a view's keys lost its silent series. A second use of a `WITH` lost the samples before the range.

**Cause.** The step was an ordinary group, so filters passed it and its unread aggregates were dropped. Its range was searched for after the rewrites.

**Fix.** [The meaning is fixed first](../meaning-before-rewrites.md), in a step of its own.

**Test.** `WrappedQueriesTest.timeWeightedAggregates`.
