# A transaction read half a deleted row

**Found by** a model-run outside check of clients' histories.

**How it showed.** A transaction updated a row, and another client deleted it. The transaction then read a NULL in a `NOT NULL` column, before its commit got 40001.

**Cause.** A block took the fields that it had not set from the present row.

**Fix.** It takes them from the row as it first found it, which it already holds for its commit.

**Test.** `BlockConflictsTest.aChangedRowStaysWholeWhenAnotherClientDeletesIt`.
