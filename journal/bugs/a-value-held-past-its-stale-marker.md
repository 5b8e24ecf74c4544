# A value held past its stale marker

**Found by** a model-run outside test.

**Showed.** An exporter gave a state as a label. The series of a fault ended after 600 s, and `duration_where` counted 3,600 s, the whole range.

**Cause.** [A marker is stored as a null](../stale-markers.md), and a null is no sample, so it ended nothing.

| Option | Verdict |
|---|---|
| Every null ends a series | A sparse field of a wide table would lose most of its time. |
| Weigh a marker as zero | It needs no new version, but coverage, means and lines would be wrong, and ended series would have rows for ever. |
| Record in the schema that Prometheus made the table | Existing tables have no such record. |
| **A null ends a series where `value` is the only field** | Chosen. Such a row holds nothing, and collectors write none but markers. |

**Fix.** `StaleMarkers` gives those rows a reserved NaN, `Span.END`, after which no time counts. An older storage node would take it for a NaN, so this starts with cluster version 7.

A second model-run test found that only bare columns were followed, so `value / 1000` in a union's branch lost the markers. A list of the operations that keep nulls cured that case, and [a later fix](markers-lost-behind-a-subquery.md) replaced the list.

**Limits.** A metric's table that is given a second field counts as any other table.

**Tests.** `StaleMarkersTest` and `ComputedMarkersTest`, which failed before, and `StaleMarkerVersionsTest`.

**Cost.** The value is now an expression, and no longer a bare column. On a busy machine, with three runs of each build in turn, `integral` over all of a million rows took 58 to 69 ms, and 22 to 26 in 0.6.0. An hour with samples took 13 to 16 in both, and an hour after the series had stopped took 22 to 30 for 8 to 13.
