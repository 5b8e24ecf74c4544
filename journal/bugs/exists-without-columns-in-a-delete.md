# EXISTS without columns in a DELETE

**Found by.** A model-run outside test of everyday use.

**Symptom.** `EXISTS (SELECT FROM ...)` was a syntax error in `UPDATE` and `DELETE`.

**Cause.** The parser allowed it only inside another query.

**Fix.** It is allowed in any parentheses.

**Test.** `StatedMeaningTest.aChangeTakesExistsWithoutColumns`.
