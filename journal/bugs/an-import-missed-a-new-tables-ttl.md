# An import missed a new table's TTL

**Found by** a model-run outside test of the clients.

**Showed.** A file of history went into a new table, in a database with a TTL. The import stopped part-way, despite `--skip-bad-rows`.

**Cause.** It checked the TTL only of a table that existed.

**Fix.** It reads the new table's TTL after making it, and checks the rows before it sends any.

**Test.** `ImportExportTest.aNewTablesTtlIsCheckedBeforeAnyRowIsStored` failed before.
