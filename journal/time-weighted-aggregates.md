# Time-weighted aggregates

**Problem.** `time_weighted_avg` ran from a group's first sample to its last, on the gateway. A set-point that is sent only on change got 0 for an hour whose mean was 166.67, and a tenant of 15,000 turbines was refused.

**Decision.** A scan reduces each series and bucket to a span: its first sample, its last, and the amount between them. `Weigher` fills the time between spans and cuts it at the buckets' edges, and ordinary sums finish the groups.
That runs on the series' owner. The gateway runs the same class over single rows for other inputs, and before cluster version 5.

| Question | Chosen | Rejected |
|---|---|---|
| The sample before the range | Last values first, and then ever longer stretches back for the series that still lack one | A fixed look-back is wrong for a set-point of last month. One scan of all earlier rows reads years for the last hour. |
| The sample after the range | `'linear'` takes it too, so that neighbouring ranges add up | Ending at the last sample inside |
| Calendar buckets | Cut at a width within which no key changes, such as hours for months in Paris | Searching each expression for its edges, which fails for keys such as the hour of the day |
| A counter's rise | It counts in the bucket of its later sample, as with `lag` | Spreading it over the buckets, which invents fractions |
| Other aggregates in the same `SELECT` | A second scan, merged by the keys | Splitting each into two steps, which a median cannot be |

Of these options only the chosen ones were built. [Their times](work-at-the-rows.md) are with those of the other whole-tenant queries.

**What failed.** `TimeWeightedModelTest` adds up random series minute by minute. It caught a series that had ended with a row without the field, whose last value was taken for NULL.

**Cost.** Spans do not use the minute summaries. A series that has ended keeps its last value under `'locf'` until its rows expire. [A longest gap](a-longest-gap.md) came later.
