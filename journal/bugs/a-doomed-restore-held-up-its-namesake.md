# A restore to a name in use held up that database

**Found by** a model-run outside test of the operator's tools.

**How it showed.** During a backup to a folder, a restore from it to the name of a live database stayed `queued`. That database's
schema changes, and its writes with new fields, got 503 until the backup ended. The restore then failed with "already exists".

**Cause.** A restore asks for its folder and its databases together, and later requests queue behind one that waits. The name was
checked only in the first step, which needs all those locks.

**Fix.** The leader checks the names at submission, and records a procedure that has failed already. An error without a record
would let a repeat under the same key run after the name is freed. A name that a drop or a restore's rollback is about to free is
still waited for, and the first step still checks.

A name that was free at submission can be taken by an earlier queued statement. So `DoomedRestores` repeats the check whenever a database is made or a drop ends, and counts only drops that are queued before the restore.

**Test.** `BackupsTest.aRestoreToANameInUseIsRefusedWithoutWaitingForABackup` and `aWaitingRestoreIsRefusedOnceAnEarlierStatementTakesItsName`, which failed before the fix.
