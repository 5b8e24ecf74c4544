# A batch with subqueries, stored in part

**Found by** a model-run outside test of the clients. Of ten INSERTs whose `VALUES` held a subquery, nine were stored although the last had a bad value.

**Cause.** Such a statement is parsed as `INSERT ... SELECT`, which stored the waiting batch and then ran alone.

**Fix.** Its query runs first, and stores nothing. The one row that it gives joins the batch as plain values (`SqlEngine.asValues`).

**Test.** `BatchesTest`.

**Left.** A subquery that reads a table which the batch writes must see the earlier rows, and queries see only stored rows. So those are still stored first, and
`aBadValueStopsABatchThatReadsItsOwnRows` is expected to fail. Running it without them would store wrong values.

**Cost.** An INSERT without `FROM` that gives no row or several runs its query twice.
