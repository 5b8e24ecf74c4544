# A DELETE of all rows in a block was final

**Found by** a model-run outside check of clients' histories.

**How it showed.** After `BEGIN; DELETE FROM assets; COMMIT` on a table without a time, `UNDROP` found nothing. Drivers that do not commit by themselves send every `DELETE` like that.

**Cause.** Such a block lists the rows that it deletes. Only a truncation keeps a table's regions.

**Fix.** The commit writes the deleted rows to a staged table, which the leader keeps as if a truncation had taken it. `UNDROP` accepts a table whose objects hold only deleted rows as empty.
A first version was undone, since a model-run outside test found three faults in it:

| Fault | Now |
|---|---|
| The copy used up the quotas of series and samples, so some reloads could not commit | It is not metered |
| After the block had dropped a column, the copy showed that column as NULL | The kept table lacks that column, as after the same statements outside a block |
| The copy lacked the buckets of expired rows | Only tables without a time are copied, and those have no buckets |

So the `DELETE` stays final for a table with a time that its block has altered, as the manual says. A leader of 0.6.0 ignores the copy.

**Cost.** Each such commit makes one more table and writes the rows once more. The copy takes room in the catalog, and [gives way](reloads-filled-the-catalog-with-copies.md) when that is short.

**Other ways.** With `TRUNCATE` in its place, a block fails with 40001 if another client adds any row before its commit, so reloads that work would be refused.
Truncating only if the table had no other write would fail on a busy table. Having the owners keep their objects needs a new kind of dropped table.

**Test.** `EmptiedInBlockTest`.
