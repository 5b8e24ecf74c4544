# A commit lost its staged rows

**Found by** a model-run outside test of the core.

**Showed.** A transaction made a table, inserted 1,000 rows and added a column. Its gateway was then cut off for 68 s, while one more `INSERT` waited. That and the `COMMIT` succeeded, and the table had one row.

**Cause.** The leader drops a staged table after a minute of silence. `StageTable` meant "make or redefine", so the waiting request to add the column made a new, empty table under the same name.

**Fix.** The request says whether the block has written rows, and then fails if the table is gone. Comparing ids on the gateway would not do: after `ROLLBACK TO` a savepoint, the commit would find the empty table by its name.
The field is a hint, so the fix holds as soon as the gateway and the leader run 0.7.0.

**Test.** `StagedRowsTest` failed before.
