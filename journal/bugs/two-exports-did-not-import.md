# Two exports did not import

**Found by** a model-run outside test of the operator's tools.

**Showed.** The import refused Parquet dates before year 1 or after 9999, and a CSV file whose only column was the time.

**Cause.** Such dates were spelled as Java does, with a sign. A line of one cell was never taken for column names.

**Fix.** Dates get the server's spelling. In a file of one column, a name for the time is the header.

**Test.** `DeclaredTablesTest.anOddTableComesBackFromAPlainExport`.
