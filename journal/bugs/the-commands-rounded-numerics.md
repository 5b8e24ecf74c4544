# `tallow sql` and `export` rounded numerics

**Found by** a model-run outside test of the clients.

**Showed.** An average of 1767607200123456790.0 was shown and exported as a double.

**Cause.** The client read every JSON fraction as a double.

**Fix.** `Reply.exactRows` reads numeric columns as decimals. Doubles stay doubles, since a decimal has no minus zero.

**Test.** `SqlCommandTest.numericsKeepEveryDigit` and `ImportExportTest.anExportKeepsTheDigitsOfNumerics`.

**Cost.** A result with a numeric column is parsed twice.
