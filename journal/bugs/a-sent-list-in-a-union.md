# A sent list in a union

**Found by.** A model-run outside test of recent fixes.

**Symptom.** `DELETE ... WHERE time NOT IN (SELECT at FROM marks UNION ALL SELECT unnest($1))` removed the rows whose times a driver had sent.

**Cause.** Only single constants were remembered as sent in a column that also holds stored times.

**Fix.** The times that a union takes from a list count as sent too. [A later fix](a-sent-time-after-distinct.md) does that for every source.

**Test.** `NanosecondsTest.aListOfTimesInAUnionWithStoredOnesStillFindsItsRows`.
