# A table of wall-clock times

**Found by.** A model-run outside test of the connectors.

**Symptom.** `CREATE TABLE AS` saved totals by Berlin's days, and a reader in New York found each under the day before.

**Cause.** A timestamp column holds instants, so the wall-clock readings were converted by the session's zone.

**Fix.** No column can hold such readings, so the statement is refused, and says how to write it.

**Test.** `StatedMeaningTest.aTableIsNotMadeOfWallClockTimes`.
