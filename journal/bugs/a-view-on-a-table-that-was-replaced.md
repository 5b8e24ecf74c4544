# A view on a table that was replaced

**Found by** a model-run outside test of schema changes.

**How it showed.** A `CREATE VIEW` waited behind a drop and a create of its table. It was checked against the old table and made on the new one, with wrong types.
A view with `'t'::regclass` also broke when `t` was renamed.

**Cause.** The coordinator compared the columns' ids and names, and a new table numbers its columns in the same way. A name in a text is looked up at each use.

**Fix.** The request carries the ids of the tables that it was bound against. In one table a column's id fixes its type, so nothing else needs comparing.
A new view cannot cast a name to `regclass`, just as it cannot read the catalog's tables.

**Tests.** `ReusedNameTest.aViewIsNotMadeOnATableThatReplacedItsOwn` and `aViewCannotNameATableInAText`. Both failed before the fix.

**Cost.** One more component in the request, which an older coordinator ignores.
