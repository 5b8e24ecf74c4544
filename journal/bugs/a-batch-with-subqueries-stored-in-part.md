# A batch with subqueries, stored in part

**Found by** a model-run outside test of the clients. Of ten INSERTs whose `VALUES` held a subquery, nine were stored although the last had a bad value.

**Cause.** Such a statement is parsed as `INSERT ... SELECT`, which stored the waiting batch and then ran alone.

**Fix.** Its query runs first, and stores nothing. The one row that it gives joins the batch as plain values (`SqlEngine.asValues`).
Any other INSERT with a query, such as one that reads a table which the batch writes, waits in the batch as it is. At the batch's end each is planned with its
arguments, and its constant values are checked (`SqlEngine.check`). Only then do they run, in order, and get their counts of rows.

**Test.** `BatchesTest`.

**Later.** Queries are now [rehearsed](a-bad-argument-in-a-batchs-query.md), also those that [read the batch's own rows](a-query-of-a-batchs-own-rows.md).

**Cost.** An INSERT without `FROM` that gives no row or several runs its query once more. One with a query is planned once more if it is not alone in its batch.
