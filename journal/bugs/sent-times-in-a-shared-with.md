# Sent times in a WITH that is used twice

**Found by.** Model-run outside tests of the connectors and of everyday use.

**Symptom.** Times that a driver sent back missed their rows with nanoseconds, so `DELETE ... NOT EXISTS` removed the rows that were to stay.

**Cause.** The columns of a shared `WITH` were taken for stored times, and compared exactly.

**Fix.** A `WITH` query notes whether it reads a table, and its uses inherit that.

**Test.** `StatedMeaningTest.aSentTimeFindsItsRowThroughAWithThatIsUsedTwice`.
