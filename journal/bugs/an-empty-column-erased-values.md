# An empty column erased values

Found by a model-run test of the import's fixes. No release had it.

A correction with a wholly empty column silently cleared that column in a table without a time. The import had begun to send such columns as NULL, to keep defaults away.

In such a table it now sends them only if the column has a default, or is text in a CSV file, where `NA` is a value. For CSV, a note names the column either way.

Test: `DeclaredTablesTest.aColumnWithoutValuesErasesNothing`.
