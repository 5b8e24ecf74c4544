# An import misread declared columns

**Found by** model-run outside tests of the connectors and of everyday use.

**Showed.** A German `1.817` went into a `NUMERIC` as a fraction. Rows whose `INTEGER` keys were `7` and `07` became one. A Parquet duration of ten minutes became 166,666 hours. `--missing -9999` did not match `-9999.0`.

**Cause.** Cells for tags and for the newer types were passed on as text, so neither the file's style nor the check for shared keys applied to their values. A duration's unit is only in Arrow's note in the file.

**Fix.** Tags and fields are read alike, and the server's own parser then gives each value one spelling. Spellings whose zone or unit the server would guess are refused. `ArrowDurations` reads the unit.

**Also found.** Parquet decimals of over 15 digits were rounded to doubles, and are now `NUMERIC`. A file without a time whose names look like units, such as `k,v`, was read with the wrong separator and refused.

**Test.** `DeclaredTablesTest` and `ResultFilesTest.durationsDecimalsAndNullsKeepTheirValues`.
