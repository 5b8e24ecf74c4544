# A schedule that stopped at its last sample in the range

**Found by.** A model-run outside test of queries.

**Symptom.** Tomorrow's mean price was 50 alone, and 55 in a query of two days.

**Cause.** `'locf'` never looked for the sample after the range, so it let the last one hold only until now.

**Fix.** That sample is read whenever the range reaches into the future.

**Test.** `StatedMeaningTest.aValueOfAScheduleHoldsUntilTheNext`.
