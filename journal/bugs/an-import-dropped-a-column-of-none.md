# An import dropped a column of `None`

**Found by** a model-run outside test of the clients.

**Showed.** An existing text column was left out of a file in which all its cells were `None` or `NA`, so a correction was not applied.

**Cause.** A column without other values was left out before the table's type was looked at.

**Fix.** A column that is text in the table is always kept.

**Test.** `CsvValuesTest.aColumnOfTextKeepsWordsThatElsewhereMeanNoValue`.

**Cost.** None.
