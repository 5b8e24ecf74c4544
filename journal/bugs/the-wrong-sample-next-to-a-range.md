# The wrong sample next to a range

**Found by.** A model-run outside test of queries.

**Symptom.** A mean over a join was 0.75 with 1,000 assets, and 1.0 with 70,000.

**Cause.** The gateway took the nearest row whose stored columns were not NULL for the nearest sample.

**Fix.** `NearbySamples` searches only by what a sample must have. It checks the rows that it finds, and reads all history if one is no sample.

**Test.** `WrappedQueriesTest.timeWeightedAggregates`.
