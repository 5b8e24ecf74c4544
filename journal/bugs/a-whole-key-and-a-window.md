# A whole key and a window

**Found by.** A model-run outside test of queries.

**Symptom.** `GROUP BY` a table's whole key did not allow its other columns in a window, in `DISTINCT ON` or in a subquery.

**Cause.** The search for such columns stopped at the column that stands for a window or a subquery.

**Fix.** It goes on into their expressions.

**Test.** `StatedMeaningTest.aWholeKeyAllowsItsColumnsInEveryClause`.
