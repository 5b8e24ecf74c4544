# An import skipped a UNIQUE

**Found by** a model-run outside test of the fixes to the import.

**Showed.** A file lacked one column of `UNIQUE (farm, u)`, and its last row repeated the first one's `u`. The import passed its check, and then failed with most of the file stored.

**Cause.** The check left out every constraint of which the file lacked a column.

**Fix.** `CompletedRows` gives the check each row as the table will hold it: with its stored values, or else the defaults, which the server evaluates.

**Test.** `DeclaredTablesTest.aUniqueIsCheckedWithTheDefaultsOfColumnsThatTheFileLacks` and `andWithTheirStoredValues`.

**Cost.** Such an import looks its keys up twice, 500 at a time.

**Kept.** A file that takes a unique value long before a later line frees it is refused before any write. PostgreSQL refuses that order too.
