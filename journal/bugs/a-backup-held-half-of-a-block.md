# A backup held half of a block

**Found** by a model-run outside test of the operator's tools. A row that a transaction moved between two tables was in neither after a restore. Another restored table had one value twice in a `UNIQUE` column.

**Cause.** A block commits first and stores its rows afterwards, and a backup copied the receiving table in between. A block that only wrote rows also did not count as a change, so regions from before and after it passed for one table.

**Fix.** A held table is not copied, and a block's rows outdate a table's copy. The schema already records the last version that added rows.
Counting blocks in `Table.corrections` would have worked too, but a block that two releases share during an upgrade would have left that counter odd for ever.

**Test.** `WholeBackupTest.itWaitsForTheRowsOfABlockThatHasCommitted` and `aUniqueValueThatChangesRowsBetweenTwoRegionsCopiesIsRestoredOnce`.
