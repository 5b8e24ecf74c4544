# A seam between two series

**Found by.** A model-run outside test of the connectors.

**Symptom.** Meter a until midnight, `UNION ALL` meter b from midnight, gave 7,200 kWh for 4,800. The last value of a held through b's day.

**Cause.** Any branch that started where another ended was taken to go on with that branch's series.

**Fix.** `UnionRange` accepts a seam only between branches that pick their series in the same way. Other such unions are refused.

**Test.** `TimeWeightedTest.aStretchOfTimeIsNeverJustHidden`.
