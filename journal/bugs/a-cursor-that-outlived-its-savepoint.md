# A cursor that outlived its savepoint

**Found by** a model-run outside test of SQL, as a lead. A cursor declared after a savepoint could still be read after `ROLLBACK TO`.

**Cause.** `Registry` followed only the ends of transactions.

**Fix.** It notes how many savepoints are older than each cursor, lowers that at `RELEASE`, and closes the newer cursors at `ROLLBACK TO`.

**Test.** `CursorsTest.aReturnToASavepointClosesTheCursorsThatAreNewer`. It cost nothing.
