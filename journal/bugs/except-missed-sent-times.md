# EXCEPT missed the times that a driver sent

**Found by.** A model-run outside test of the queries.

**Symptom.** `DELETE ... WHERE time IN (SELECT time FROM t EXCEPT VALUES ($1))` also removed the row to keep, if its time had nanoseconds.

**Cause.** `EXCEPT` and `INTERSECT` grouped the rows of both sides by their exact values.

**Fix.** A window first finds the second side's count for each sent microsecond. Grouping by the microsecond would have cut the nanoseconds from the result.

**Test.** `NanosecondsTest.exceptAndIntersectMatchASentTimeWithItsRows`.
