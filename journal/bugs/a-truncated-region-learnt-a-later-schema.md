# A truncated region learnt a later schema, and destroyed its kept rows

**Found by** a model-run outside test of the core.

**How it showed.** `TRUNCATE t`, and then `DROP COLUMN b` or a short TTL on the emptied table, while one gateway stalled for 0.1 s. `UNDROP` brought the table back
with nulls in `b` (14 of 15 tries), or with no rows (6 of 12).

**Cause.** The old regions hear nothing of the truncation until they are parked. A query by old routes made them ask for the table's version, and they took the answer
for their own schema. Their last flush then left out the dropped column and the expired rows.

**Fix.** Every change waits for all its table's regions to confirm the version before. So a region that still belongs to the table is at most one version behind the answer,
and it now learns no more than that from asking (S5). The one step of a truncation changes no column and no TTL.

**What was dropped.** Taking the kept table's schema from the order to park would still have left a flush or a compaction before that order free to do the harm.

**Tests.** `UndropTest.keptRowsIgnoreChangesToTheEmptiedTable` failed before the fix. `tallow check truncations` lost the value in 4 of 20 rounds without the fix, and in none with it.
