# A batch that ended with Flush stayed charged

**Found by** a model-run review of the fixes to batches, as a lead: an idle connection might keep its batch's 12 MB.

**Showed as** 152 KB still charged after a batch of 100 rows and a Flush. The batch itself was already given back, by `KeptMemory.drop`, also among many prepared statements.

**Cause.** Each Bind's portal is charged until the connection's memory is next counted. That happened after a Sync, a query or 1 MiB, but not after a Flush.

**Fix.** A Flush counts as a pause too.

**Tests.** `PostgresServerTest.aBatchThatEndsWithAFlushIsNoLongerCharged` failed before the fix. `aBatchAmongManyStatementsIsChargedUntilItsSync` passed.
