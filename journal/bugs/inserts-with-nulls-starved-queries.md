# INSERTs with NULLs starved queries

**Found by** a model-run outside check of clients' records.

**Showed.** Three clients kept inserting rows whose NULLs cleared values, in a table of 128 regions. 63 of 218 queries got a 503.

**Cause.** An owner [refused a scan](an-insert-with-a-null-appeared-after-its-503.md) while any of its regions had such a write staged. By the gateway's next try, the next one was.

**Fix.** The scan waits at the owner, and only for the writes that were staged when it arrived.

**Test.** `FailedClearingTest.aQueryWaitsOnlyForTheInsertsThatItMetFirst`.

**A second fix.** On two cores a third of the queries still got a 503. Preparing 128 regions, four at a time, took longer than a query may wait.
But a query need not wait while its own node is still preparing that write in any region. The leader needs that node's answer before it asks whether the client waits, so a client that has had an error by now never sees the write commit.
A later owner could answer in this one's place, but only after a release or a fence, and the scan checks for both (S13).

| On two cores | Queries with a 503 | Median |
|---|---|---|
| Before, three runs | 32 to 40% | 1.8 to 2.6 s |
| Settle 64 regions at once, two runs | 30% and 36% | 1.6 and 2.2 s |
| Prepare 32 at once too, one run. It multiplies the memory that a correction takes. | 5% | 2.0 s |
| **No wait while the node prepares,** two runs | None of 3,857 | 0.04 s |

**Test.** `FailedClearingTest.noQueryWaitsForAnInsertThatItsOwnerIsStillPreparing`. With the wait left out altogether, `aQueryWaitsForAnInsertThatMayStillCommit` fails.
