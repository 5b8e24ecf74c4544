# A range that was written twice

**Found by.** A model-run outside test of recent fixes.

**Symptom.** Time-weighted queries were refused if a subquery or a `FILTER` repeated the range, or if a `CASE` covered every hour without an `ELSE`. No release had this.

**Cause.** The checks for hidden stretches of time did not ask whether a test hides anything within the range.

**Fix.** A comparison that the whole range passes is allowed. In a match it is dropped, so that the samples next to the range still count. `Cases` finds an `ELSE` that no value reaches, though it does not know that hours are whole numbers from 0 to 23.

**Test.** `TimeWeightedTest.noValueHoldsWhereRowsAreHidden` and `aValueIsTakenAcrossEdges`.
