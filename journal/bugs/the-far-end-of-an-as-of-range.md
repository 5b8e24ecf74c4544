# An as-of join took the far end of its range

**Found by.** A model-run outside test of queries.

**Symptom.** A range of dates, or of a time that a view had shifted, gave the farthest row.

**Cause.** The ends were compared by trying sample values for the stored columns. Where that failed, the first inequality was taken.

**Fix.** `NearestBound` goes by the columns that each side shows, knows dates and texts, and refuses ends that it cannot compare.

**Test.** `WrappedQueriesTest.asOfJoins` and `StatedMeaningTest.anAsOfJoinOverDatesTakesTheNearest`.
