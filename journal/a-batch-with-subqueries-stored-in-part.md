# A batch with subqueries, stored in part

**Found by** a model-run outside test of the clients. Of ten INSERTs whose `VALUES` held a subquery, nine were stored although the last had a bad value.

**Cause.** Such a statement is parsed as `INSERT ... SELECT`, which stored the waiting batch and then ran alone.

**Fix.** Its query runs first, and stores nothing. The one row that it gives joins the batch as plain values (`SqlEngine.asValues`).
Any other INSERT with a query, such as one that reads a table which the batch writes, waits in the batch as it is. At the batch's end each is planned with its
arguments, and its constant values are checked (`SqlEngine.check`). Only then do they run, in order, and get their counts of rows.

**Test.** `BatchesTest`.

**Left.** Other queries are now [rehearsed](a-bad-argument-in-a-batchs-query.md). One that reads the batch's own rows still fails only after those are stored, since queries see only stored rows.
`aBadValueThatComesFromTheBatchsOwnRowsStopsIt` is expected to fail.

| Not built | Why |
|---|---|
| A trial run without the earlier rows | It refuses good batches, such as one that divides by their count |
| Merging the waiting rows into each scan, in the gateway | A waiting row can change a stored one, so no filter on a field and no aggregate could run on the storage nodes. Each INSERT would fetch the table. |
| Sending the waiting rows along with each scan, for the storage nodes to merge | It could work, but is a transaction's private view: a new protocol, and a batch of n such INSERTs would send n²/2 rows |
| Taking the earlier rows back | They have been seen by then, and have replaced the values that they merged with |

**Cost.** An INSERT without `FROM` that gives no row or several runs its query once more. One with a query is planned once more if it is not alone in its batch.
