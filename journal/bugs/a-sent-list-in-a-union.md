# A sent list in a union

**Found by.** A model-run outside test of recent fixes.

**Symptom.** `DELETE ... WHERE time NOT IN (SELECT at FROM marks UNION ALL SELECT unnest($1))` removed the rows whose times a driver had sent.

**Cause.** Only single constants were remembered as sent in a column that also holds stored times.

**Fix.** `ListedValues` computes the times that a union takes from `VALUES` or `unnest`, and these count as sent too. Times from `generate_series` are not covered.

**Test.** `NanosecondsTest.aListOfTimesInAUnionWithStoredOnesStillFindsItsRows`.
