# A range on the other side of a match

**Found by.** A model that probed the fix of the range behind a left join.

**Symptom.** A last value held until now, if `EXISTS`, `NOT IN`, `LATERAL`, `EXCEPT` or an as-of join matched the samples' times with rows that had a range of their own.

**Cause.** A match of equal times was taken to pick samples one by one, whatever picked the rows of its other side.

**Fix.** A test of the time on that side is refused. After `EXCEPT`, or an as-of join that may find nothing for later rows, the range needs a stated end.

**Test.** `TimeWeightedTest.aStretchOfTimeIsNeverJustHidden`.
