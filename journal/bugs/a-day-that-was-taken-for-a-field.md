# A day that was taken for a field

**Found by.** A model-run outside test of the connectors.

**Symptom.** `WHERE day = ...` held the day's last value until now, if a subquery with `UNION`, `DISTINCT` or `GROUP BY` computed `day`. A filter on `row_number()`, and a `CASE` or `FILTER` on the time, did the same.

**Cause.** Only the columns that the time is made of counted as the time, and not the columns that are made of the time.

**Fix.** `TimeTests` traces what follows from the time through every kind of step. A test of such a column is refused like a test of the time. A rank or a limit needs a stated end.

**Test.** `TimeWeightedTest.aStretchOfTimeIsNeverJustHidden`.
