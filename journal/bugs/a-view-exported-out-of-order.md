# A view was exported out of order

**Found by** a model-run outside test of the clients. It is also in 0.3.0. `SELECT power, time` was exported in the order of `power`, and its `--with-types` file was refused by the import.

**Cause.** A view's columns have no roles, so the export sorted by the first and called the time a text.

**Fix.** `TableShape.timeOfView` gives the column for both. Line protocol still needs a table, since a view has no tags.

**Test.** `ImportExportTest.aViewIsExportedInOrderOfTime`.
