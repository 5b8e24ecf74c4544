# A DELETE of all rows in a block is final

**Found by** a model-run outside check of clients' histories. It is still open.

**How it shows.** After `BEGIN; DELETE FROM assets; COMMIT` on a table without a time, `UNDROP` finds nothing.

**Cause.** Such a block lists the rows that it deletes. Only a truncation keeps a table's regions.

**Tried.** We ran the same transactions with `TRUNCATE` in its place, which is what the statement would have to become. A block then fails with 40001 if another client adds any row before its commit, where with `DELETE` it commits and that row stays.
So reloads that work today would be refused.

**Built and undone.** The commit wrote the deleted rows to a staged table, which the leader kept as if it had been truncated. A model-run outside test found that worse than the bug:

- The copy was a client's write, so it used up the quotas of series and samples, and some reloads could no longer commit.
- If the block had dropped a column first, the copy lacked its values, and `UNDROP` brought back rows that nobody had written.

The copy also lacked the buckets of expired rows. A right fix has the owners keep their objects, in place of a write.

**Not built.** The commit could truncate only if the table had no other write, and list the rows otherwise. But then the promise would still fail on a busy table.
Keeping a copy of the regions beside the live ones needs a new kind of dropped table, and so a new cluster version.

**Test.** `known-issues/procedures/delete_of_all_rows_in_transaction_is_final.py`.
