# A repeated change ran again in a new database of the same name

Found by the simulator, at seeds 2007443 and 2009013, the only failures of 10,000 new seeds.

**How it showed.** An `ALTER TABLE` got a 503 and then succeeded. Its database was dropped and made again, and the repeat under the same key ran a second time, in the new one.
A repeated `DROP TABLE` or `TRUNCATE` would have hit the new database's table.

**Cause.** [The fix for inherited keys](a-database-that-inherited-from-its-namesake.md) took every key of a dropped database for another tenant's. That holds for a tenant's token, which ends
with its database. The token of all databases goes on, and so does a client of a cluster without tokens.

**Fix.** Such a client gets the first outcome, as it would if only the table had been replaced. The making of a table or a view still runs anew: it harms nothing,
and a script that sets up a database again under fixed keys needs it.

**What was dropped.** A repeat and a reused key are the same bytes, so no rule is right for both. Refusing both would have broken the promise of the first outcome.
A tester of the fix showed that a keyed `INSERT` still runs anew, and can undo a write in the new database. That stays: its first outcome would be a 200 that stores nothing, which was the bug before.

**Tests.** `ReusedNameTest.aRepeatedChangeSparesTheNewDatabase` failed before the fix, as did the two seeds, which `SimulationTest` keeps.
`ReusedNameTest.aRepeatedInsertSparesTheNewDatabase` shows the `INSERT`, and is expected to fail.
