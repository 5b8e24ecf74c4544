# An hour that was off by a microsecond

**Found by.** A model-run outside test of queries.

**Symptom.** Over the PostgreSQL protocol, `BETWEEN` gave a duration of 01:00:00.000001.

**Cause.** A sent bound is moved to the end of its microsecond, and the range was measured up to there.

**Fix.** The moved bound picks the rows, and the written one ends the range.

**Test.** `StatedMeaningTest.aClosedRangeLastsAsLongAsItWasWritten`.
