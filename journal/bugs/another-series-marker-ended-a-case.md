# Another series' marker ended a CASE

**Found by** a model-run outside test of [the fix before](markers-lost-behind-a-subquery.md). Release 0.6.0 was wrong too.

**Showed.** `sum(CASE WHEN value < 0 THEN 0 WHEN host = 'a' THEN value END)` ended at a marker of host `b`.

**Cause.** A marker counted in any `WHEN` that read it.

| Option | Verdict |
|---|---|
| Count a marker only if it reaches a branch that gives the value | If `b` was negative, its 0 would be held past its marker. |
| Ask whether the series' last sample gave a value | If `b` was negative and then positive, its 0 would still be held past its marker. |
| Refuse that form, and name `FILTER` | Chosen at first, but the right result can be known. |
| **Ask whether the series has given a value since its marker before** | Chosen. It takes a window over each whole series, whatever the range, so only this form pays for it. |

A `WHEN` whose result is NULL gives no value, so its marker no longer counts.

**Tests.** `ComputedMarkersTest.aMarkerCountsIfItsSeriesHasGivenAValue`, `aValueThatWasGivenBeforeTheRangeCountsToo` and `aGroupIgnoresTheMarkersOfTheSeriesThatItLeavesOut`.
