# An empty export made no table

**Found by** a model-run outside test of the clients.

**How it showed.** The import of an empty table's export with `--with-types` ended with success, and made no table.

**Cause.** `CsvImport.run` returned at once for a file without rows.

**Fix.** It goes on if the file has a line of types and the table is missing. Other empty files still make nothing, since their types are unknown.

**Test.** `ImportExportTest.anEmptyExportWithTypesMakesItsTable`.
