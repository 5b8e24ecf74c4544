# A lone bound that widened gap filling

**Found by.** A model-run outside test of recent fixes.

**Symptom.** With one day in `ON` or in a `WITH` query, `WHERE time <= now()` filled every hour until now.

**Cause.** Since [a view no longer cuts the range](../../docs/reference/queries.md#filling-gaps), each end was taken from the outermost clause that had one.

**Fix.** Only a whole range overrides the clauses further in. A lone bound narrows their range.

**Test.** `StatedMeaningTest.aLoneBoundDoesNotWidenTheRangeToFill`.
