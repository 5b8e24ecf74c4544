# A ROLLBACK succeeded after a DELETE had removed expired buckets

**Found** by a model-run outside test of clients' records.

**Cause.** A transaction noted a statement as a change only if its count was above zero. Neither buckets nor hidden rows are counted.

**Fix.** In a transaction, the gateway first looks for one such bucket or row (`UncountedChanges`). A statement that matches nothing can still be rolled back.

**Cost.** One small scan for each view, if the statement reaches expired times.

**Test.** `StatedMeaningTest.aRollbackOwnsUpToChangesThatWereNotCounted`.
