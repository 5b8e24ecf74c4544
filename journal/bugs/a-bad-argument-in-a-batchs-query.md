# A bad argument in a batch's query left the rows before it

**Found by** a model-run outside test of the fixes to batches. 0.3.0 does the same.

**Showed as** two stored rows, and an error that says so, from a batch of `INSERT ... SELECT $1 ... FROM other` whose third time was NULL.

**Cause.** Only constants were checked ahead, and only if the query was sure to give a row. A row's TTL, size and series were checked only as it was written.

**Fix.** Before a batch stores anything, each of its writes is rehearsed: the query runs, and its rows are encoded and dropped (`Backend.rehearse`).
That covers plain INSERTs into several tables too. A query that reads the batch's own rows needs [a trial](a-query-of-a-batchs-own-rows.md).

**Wrong guess.** We took running ahead to need room for all rows. It does only if they are kept.

**Not chosen.** Checking constants always would refuse good batches, whose query gives no row for such an argument.

**Cost.** In a batch of two or more INSERTs, a query runs twice unless it has become a row of values. The rows of a batch with several writes are encoded twice or more.

**Left.** Each write is rehearsed alone, so several can pass a quota together.

**Tests.** `BatchesTest.aBadValueInAQueryWithFromStopsTheWholeBatch` and `aRowPastAnotherTablesTtlStopsTheWholeBatch`.
