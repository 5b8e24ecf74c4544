# A block in a later database

**Found by** a model-run outside test of the core.

**Showed.** An open block made a table. Its database was dropped and made again, and the commit went into the new one, where it could also purge a dropped table.

**Cause.** A block named its database, and a name that it had found free is free in any database.

**Fix.** The block carries its database's id as a hint, and fails with 40001 in any other.

**Test.** `DecidedOnceTest.aBlockDoesNotReachALaterDatabaseOfItsName`.
