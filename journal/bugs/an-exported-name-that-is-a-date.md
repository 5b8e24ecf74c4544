# An exported column whose name is a date

**Found by** a model-run outside test of the clients.

**How it showed.** A table had a field called `"2024-01-01"`. The import of its export into a table with the same columns stopped with "the file has no line of column names".

**Cause,** from reading. `HeaderSearch.candidates` takes no line that holds a time, even if it spells the table's own columns.

**Open.** No fix was tried, for lack of time. No wrong value is stored.

**Test.** `ImportExportTest.aFieldWithADateForANameImportsAgain` is expected to fail.
