# A view that cut the range to fill

**Found by.** A model-run outside test of queries.

**Symptom.** Gap filling over a view with a filter on the time gave 2 buckets of 4.

**Cause.** The view's conditions had been merged with those of `WHERE`.

**Fix.** `WHERE` alone gives the range. Other conditions supply only an end that it lacks.

**Test.** `WrappedQueriesTest.filledGaps`.
