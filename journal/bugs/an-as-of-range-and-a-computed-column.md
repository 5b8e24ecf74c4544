# An as-of range and a computed column

**Found by.** A model-run outside test of the connectors.

**Symptom.** An as-of join took the far end of its range if the left side had a column such as `time - 5 hours`, even an unused one.

**Cause.** `NearestBound` took any expression that equalled a column of the left side for the row's own time.

**Fix.** Both ends are measured from the column that they share, and also from the row's time. If the two measures disagree, the first inequality decides, or the join is refused.

**Test.** `StatedMeaningTest.anAsOfRangeIsMeasuredFromTheLeftRowsTime`.
