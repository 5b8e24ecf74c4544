# A widening that broke UNIQUE

**Found by** a model-run outside test of the procedures.

**Showed.** A unique `BIGINT` with 2^53 and its successor was widened to a double, and then had one value twice. `UNDROP` could bring such rows back too.

**Cause.** Only a new index counted as a new constraint.

**Fix.** An index over a column whose values are newly rounded counts as one too. So the widening checks the stored rows, and `UNDROP` asks for another name.

**Test.** `ChangedColumnsTest.aWideningMayNotMakeUniqueValuesEqual` and `rowsDoNotReturnIfAWideningMayHaveMadeThemEqual`.
