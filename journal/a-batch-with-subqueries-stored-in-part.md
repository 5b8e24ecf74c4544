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

**Is a fix possible without transactions?** Yes, but not without one part of them. Take `INSERT a`, and then an INSERT that divides by the table's count less some number.
Whether it fails depends on `a` and on the stored rows together, so no check of the text, or of either alone, can tell. That leaves three choices:

1. Store `a` before the query runs. Another client may read it then, so taking it back is no fix unless it was hidden, which is a transaction.
2. Refuse every such batch before anything is stored. That is safe, but breaks the good ones, which work today.
3. Run the query on the stored rows with `a` laid over them, as in the second and third rows above. It needs no lock, undo or commit protocol.

The third is a fix only if the rows of that run are the ones stored, since a second run can meet another client's write and fail. So they must all be held, and a larger result refused.
Every kind of scan would have to merge unstored rows. That is why it is not built; it is not impossible.

**Cost.** An INSERT without `FROM` that gives no row or several runs its query once more. One with a query is planned once more if it is not alone in its batch.
