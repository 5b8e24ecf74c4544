# A DELETE of all rows in a block was final

**Found by** a model-run outside check of clients' histories.

**How it showed.** After `BEGIN; DELETE FROM assets; COMMIT` on a table without a time, `UNDROP` found nothing.

**Cause.** Such a block lists the rows that it deletes. Only a truncation kept a table's regions.

**Fix.** The commit first writes the listed rows to a staged table, and names it in a hint. The leader keeps its regions as those of a truncation, in the entry that commits the block.
`UNDROP` no longer takes deleted rows that await compaction for new ones.

**What failed.** With `TRUNCATE` in its place, a block fails with 40001 if another client adds any row before its commit. So reloads that work today would be refused.

**Cost.** The commit makes one more table, which counts against the limits of kept tables. A leader of 0.5.0 keeps nothing.

**What remains.** The copy has only rows. If the block has altered a table with a materialized view, the buckets of its expired rows do not come back (`known-issues/procedures/undrop_after_migration_lacks_old_buckets.py`).
No write can store a bucket, and truncating such a table would fail beside its collectors.

**Test.** `EmptiedInBlockTest`.
