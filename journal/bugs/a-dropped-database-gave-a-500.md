# A dropped database gave a 500

**Found by** `StatementPairsTest`, seed 126, once another fix had changed the order of its events.

**Showed.** An `INSERT` into a table with a serial column, beside `DROP DATABASE`, failed with a `NullPointerException`.

**Cause.** Five places took it for granted that a table's database is still in the gateway's catalog after a wait.

**Fix.** They share `ReadBackend.databaseOf`, which says that the database has been dropped.

**Test.** That seed failed before, and passes.
