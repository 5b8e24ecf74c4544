# Parquet's text did not fill an integer tag

Found by a model-run test of the import's fixes. No release had it.

A collector's export with `turbine=7` was refused by a table with `turbine INTEGER`, because the rule that keeps text out of numeric fields had come to cover tags. Text for a tag is again judged by its value.

Test: `DeclaredTablesTest.textInParquetFillsAnIntegerTag`.
