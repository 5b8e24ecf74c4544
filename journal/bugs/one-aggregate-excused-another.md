# One time-weighted aggregate excused another

**Found by** a model-run outside test.

**Showed.** After an inner join to prices that lacked the night, the energy alone was refused. Beside the revenue it was 2,400 kWh, though the day had 1,200.

**Cause.** `SampleTests` pooled the inputs of all aggregates, so one that read the price counted for all.

**Fix.** Each aggregate is judged alone. The same pooling let one aggregate excuse a subquery's extra key in `SeriesOfRows`, and let one demand an end of the range for another. Both are gone too.

**Test.** Two cases of `TimeWeightedTest.whatHasNoAnswerIsRefused`, which failed before.
