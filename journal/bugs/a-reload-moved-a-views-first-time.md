# A reload moved a view's first time

**Found** by a model-run outside test of rows and views. A materialized view lost 335 of its 365 days, through a reload and `UNDROP`, or through one migration.

**Cause.** A staged table expired rows like any other, though it has no rollups. So its commit started every view at the TTL's edge. `UNDROP` then kept that start, and the old buckets belonged to no view.

**Fix.** A staged table deletes nothing, and its commit starts each view afresh over all its rows. `UNDROP` takes every boundary from the table whose regions it brings back, which also mends tables that 0.5.0 has reloaded.
Matching stored buckets by id alone was not needed, and would not have helped on storage nodes of 0.5.0.

**Test.** `RollupHistoryTest`.
