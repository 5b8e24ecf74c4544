# An import passed over its options

**Found by** model-run outside tests of the clients and of the manual.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `import monday.lp --table copy` overwrote the live table that the lines named | Only Parquet refused the options of other formats | Every format does. With `--table`, the import stops before a line for another table. Refusing that option outright broke a test that names the lines' own table, as users may. | `ImportExportTest.anOptionOfAnotherFormatIsRefused` |
| `--zone` had no effect on Parquet's INT96 | It counted as UTC, though it names no zone | It is a local time, by default in UTC | `ResultFilesTest.timesAsInt96AreInTheZoneThatIsGiven` |
| A mistyped heading became a column, despite `auto_create = false` | No client could read that option | `system.tables` shows it, and the import refuses | `ImportExportTest.aMistypedHeadingIsRefusedWithoutAutoCreate` |

Each test failed before.
