# A query of a batch's own rows failed after they were stored

**Found by** a model-run outside test of the clients, as what [an earlier fix](a-batch-with-subqueries-stored-in-part.md) had left.

**How it showed.** The third INSERT of a batch divided by the table's count less two. The driver reported all three as failed, and two were stored.

**Cause.** Queries saw only stored rows, so this one could not be [rehearsed](a-bad-argument-in-a-batchs-query.md).

**Fix.** Such a batch gets a trial. Its rows are merged in `WaitingRows`, and `OverlaidScan` answers for them like one more region.
Each is looked up once in the table. If it corrects a stored row, it takes in that row's other fields, and a filter keeps the storage nodes from giving it too. No message is new.
The rows that are stored still come from the real run, so a trial can refuse a batch but not change what it stores.

**Wrong guess.** That an overlay in the gateway must fetch the whole table. Only corrected rows are fetched, and for `lag` and its like the series that have a waiting row.

| Not built | Why |
|---|---|
| A trial without the earlier rows | It refuses good batches, such as one that divides by their count |
| Sending the waiting rows along with each scan | A new protocol, and a batch of n such INSERTs would send n²/2 rows |
| Taking the earlier rows back | They have been seen by then, and have replaced the values that they merged with |
| Refusing a batch that is too large for a trial | It breaks good ones, such as a large copy and then its count |

**Cost.** Batches of 1,000 INSERTs into a table of a million rows, on a busy machine, in the last of three rounds:

| Each INSERT | Before | After |
|---|---|---|
| Adds a row unless it exists | 3.8 s | 4.1 s |
| Adds a row that holds its series' last value | 4.1 s | 6.0 s |
| Corrects such a row | 4.0 s | 8.0 s |

**Limit that stays.** A trial ends without a verdict if its rows pass 16 MB, or it meets a limit or full memory. The batch then runs as before, and an error says what was stored.
`BatchesTest.aBadBatchTooLargeForATrialStoresNothing` is expected to fail.

**Tests.** `BatchesTest.aBadValueThatComesFromTheBatchsOwnRowsStopsIt`. `BatchTrialTest` compares 18 queries in a trial with their answers once the rows are stored.
`aQueryThatFailsAsItRunsSaysWhatWasStored` expected the stored part, so it now has a batch that is too large for a trial, under another name.
