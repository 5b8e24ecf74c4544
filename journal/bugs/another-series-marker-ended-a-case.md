# Another series' marker ended a CASE

**Found by** a model-run outside test of [the fix before](markers-lost-behind-a-subquery.md). Release 0.6.0 was wrong too.

**Showed.** `sum(CASE WHEN value < 0 THEN 0 WHEN host = 'a' THEN value END)` ended at a marker of host `b`.

**Cause.** A marker counted in any `WHEN` that read it.

| Option | Verdict |
|---|---|
| Count a marker only if it reaches a branch that gives the value | If `b` was negative, its 0 would be held past its marker. |
| Ask whether the series' last sample gave a value | Right, but it needs a window over each series, which the aggregate's range cannot pass. |
| **Refuse that form, and name `FILTER`** | Chosen. |

A `WHEN` whose result is NULL gives no value, so its marker no longer counts.

**Tests.** `ComputedMarkersTest.aCaseThatTestsTheValueBeforeItPicksSeriesIsRefused` and `aGroupIgnoresTheMarkersOfTheSeriesThatItLeavesOut`.
