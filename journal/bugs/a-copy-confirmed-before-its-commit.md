# A COPY confirmed before its commit

**Found by** a model-run outside test of the connectors.

**Showed.** `COPY` into a table with a serial column was answered with `COPY 2000`, and then with the error of its commit. ADBC reads only the first, and reported 314 batches as stored, of which 102 were not.

**Cause.** Such a statement makes itself a block. Its command tag went out when the statement ended, and the block committed after that.

**Fix.** `Conversation` withholds the tag of any statement whose changes wait in an implicit block. It sends the tag after the commit, or when the client goes on with something else. This also covers the extended protocol, where PostgreSQL itself sends the tag before the Sync.

**Test.** `OneOutcomeTest.aCopyIsConfirmedOnlyOnceItHasCommitted`.
