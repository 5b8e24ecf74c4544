# An export imported as other rows

**Found by** a model-run outside test of the connectors.

**Showed.** A NULL came back as its column's default. A `NUMERIC` came back as a double or as text, and a table without a key got one, which merged its equal rows.
Line protocol with a date did not import at all. A query's CSV lost NaNs, empty texts, spaces and rows of only NULLs.

**Cause.** Import and export had six types of their own, and knew nothing of defaults. Rows went as line protocol, which has no NULL. The gateway spelled a query's CSV by other rules than the export's.

**Fix.** Both parse the table's definition (`StoredTable`), and use the server's types (`TableColumn`). A file records every column's type (`ColumnKinds`).
A row goes as a line only if the line says the same, and a line export stops at any other. `CsvExport` spells every exported CSV file.

**Test.** `DeclaredTablesTest`.

**Cost.** `--query` as CSV is slower, since the command now converts the gateway's JSON. Earlier releases refuse a line of types that names a new type, and ignore the new note in a Parquet file.
