# A repeated change ran again in a new database of the same name

Found by the simulator, at seeds 2007443 and 2009013, the only failures of 10,000 new seeds.

**How it showed.** An `ALTER TABLE` got a 503 and then succeeded. Its database was dropped and made again, and the repeat under the same key ran a second time, in the new one.
A repeated `DROP TABLE` or `TRUNCATE` would have hit the new database's table.

**Cause.** [The fix for inherited keys](a-database-that-inherited-from-its-namesake.md) took every key of a dropped database for another tenant's. That holds for a tenant's token, which ends
with its database. The token of all databases goes on, and so does a client of a cluster without tokens.

**Fix.** Such a client gets the first outcome, as it would if only the table had been replaced. The making of a table or a view still runs anew: it harms nothing,
and a script that sets up a database again under fixed keys needs it.

**What was dropped.** A repeat and a reused key are the same bytes, so no rule is right for both. Refusing both would have broken the promise of the first outcome.

**Tests.** `ReusedNameTest.aRepeatedChangeSparesTheNewDatabase` failed before the fix, as did the two seeds, which `SimulationTest` keeps.

## A repeated INSERT

**Found by** a model-run outside test of that fix. A keyed `INSERT` still ran anew, and undid a write in the new database.

**Cause.** A drop took the keys of its `INSERT`s with it.

**Fix.** They are kept until they would have expired, outside any database. A tenant's token cannot have sent the first try, so it never meets them, and they take none of its own 10,000.
A client of all databases gets a 409 that asks for a new key. The records keep their form, so no cluster version is needed.

**Wrong guess.** We had weighed only two answers. Running it can undo a write, and the first outcome is a 200 that stores nothing. A refusal does neither.

**Cost.** A script that makes a database again within 15 minutes, without a token of that database, needs new keys for its `INSERT`s. In 0.3.0 they got a 200 and stored nothing.
A gateway of 0.3.0 does not say whose token it has, so a new tenant gets that 409 there too.

**Test.** `ReusedNameTest.aRepeatedInsertSparesTheNewDatabase`. `aNewDatabaseInheritsNoKeys` now sends its `INSERT` with each tenant's own token.
