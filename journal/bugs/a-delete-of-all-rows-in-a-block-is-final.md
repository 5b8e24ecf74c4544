# A DELETE of all rows in a block is final

**Found by** a model-run outside check of clients' histories. It is still open.

**How it shows.** After `BEGIN; DELETE FROM assets; COMMIT` on a table without a time, `UNDROP` finds nothing.

**Cause.** Such a block lists the rows that it deletes. Only a truncation keeps a table's regions.

**Tried.** We ran the same transactions with `TRUNCATE` in its place, which is what the statement would have to become. A block then fails with 40001 if another client adds any row before its commit, where with `DELETE` it commits and that row stays.
So reloads that work today would be refused.

**Not built.** The commit could truncate only if the table had no other write, and list the rows otherwise. But then the promise would still fail on a busy table.
Keeping a copy of the regions beside the live ones needs a new kind of dropped table, and so a new cluster version.

**Test.** `known-issues/procedures/delete_of_all_rows_in_transaction_is_final.py`.
