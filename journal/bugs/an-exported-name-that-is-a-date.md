# An exported column whose name is a date

**Found by** a model-run outside test of the clients.

**How it showed.** A table had a field called `"2024-01-01"`. The import of its export into a table with the same columns stopped with "the file has no line of column names".

**Cause,** from reading. `HeaderSearch.candidates` takes no line that holds a time, even if it spells the table's own columns.

**Fix.** The export puts an apostrophe before such a name, and the import removes it. An earlier export needs `--header 1`.

**Test.** `ImportExportTest.aFieldWithADateForANameImportsAgain`.
