# Several series weighed as one

**Found by.** A model-run outside test of queries.

**Symptom.** 559 kWh for 1,100, over a union, a shared `WITH`, a computed time, a materialized view or a table without tags, and in windows.

**Cause.** Where the search for the time's table failed, each group was taken for one series.

**Fix.** `SeriesOfRows` traces the time through every kind of step, and refuses a source without known series.

**Test.** `WrappedQueriesTest.timeWeightedAggregates` and `StatedMeaningTest`.
