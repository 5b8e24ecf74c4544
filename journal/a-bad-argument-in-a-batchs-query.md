# A bad argument in a batch's query leaves the rows before it

**Found by** a model-run outside test of the fixes to batches. 0.3.0 does the same.

**Showed as** two stored rows, and an error that says so, from a batch of `INSERT ... SELECT $1 ... FROM other` whose third time was NULL.

**Cause.** Constants are checked ahead only if the query is sure to give a row.

**Open.** No fix was built. Checking them always would refuse good batches, whose query gives no row for such an argument.
Running each query ahead would need room for all its rows. The docs promised more than is done, and now state the case.

**Test.** `BatchesTest.aBadValueInAQueryWithFromStopsTheWholeBatch` is expected to fail.
