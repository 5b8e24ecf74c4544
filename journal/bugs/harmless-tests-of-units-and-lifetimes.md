# Harmless tests of units and lifetimes

**Found by.** A model-run outside test of the query fixes. 0.5.0 answered these queries.

**Symptom.** A time-weighted aggregate refused `nullif(CASE WHEN time < x THEN kw * 1000 ELSE kw END, -1)`, `until IS NULL OR time < until` of joined assets, and hourly prices that start off the hour.

**Cause.** [No test of a time picks samples](../no-test-of-time-picks-samples.md) had no proof for them.

**Fix.** `Units` sees that the first tests one field at all times. A start is allowed anywhere. A joined row's end is harmful only if it comes before the range's end while a value is held, so the rows are checked for that as they are read. A series that holds a value has a sample to show it.

**Test.** `HiddenTimesTest.aValueMayBeTestedAfterAChangeOfItsUnit` and `aJoinedRowMayEndItsSeriesOnlyAfterTheRange`.
