# A view that cut the range of ON

**Found by.** A model-run outside test of the connectors.

**Symptom.** Gap filling gave 12 buckets of 24, with the range in `ON` and a filter on the time in a subquery.

**Cause.** The conditions of `ON` and of subqueries were intersected. An inner join's `ON` looked like any other filter.

**Fix.** The binder leaves a range of time in its join, and that range goes before those of the sources. `WrappedQueriesTest` showed that a view's own `ON` must count among the latter, so the binder marks where a view starts.

**Test.** `StatedMeaningTest.aRangeInOnIsFilledWhateverASubqueryHides`.
