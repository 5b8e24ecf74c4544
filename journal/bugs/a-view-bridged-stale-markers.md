# A materialized view bridged stale markers

**Found by** a model-run outside test, and left open by [an earlier fix](markers-lost-in-joins-windows-and-views.md). Release 0.6.0 was wrong too.

**Showed.** An integral over a view of `avg(abs(value))` gave 200 for 130. A view with a `FILTER` did the same.

**Cause.** A rollup did not store why a bucket's aggregate was null.

| Option | Verdict |
|---|---|
| Read the table where a bucket is null | Not built. Buckets outlive their rows. |
| Store `count(value)` | Not built. It does not say whether the marker passed a `FILTER` on the time. |
| Work it out from the expression | Enough for `value * 8` or a `FILTER` on tags, but not for `nullif(value, 7)`. Used for older views. |
| **Store a flag: whether the bucket has a marker that the plain query would count** | Chosen. `StaleMarkers` gives the test, so both agree. |

**Format.** The flags are ordinary aggregates after the view's own, one for each distinct test, and none for the bare `value`. Gateways of 0.6.0 take extra values for corruption, so only views that are made at cluster version 7 have them.

**What cannot be known.** An older view of `avg(nullif(value, 7))` stores the same row for a bucket with one 7 and for a bucket with one marker. A time-weighted aggregate fails if it meets such a bucket. So it does in any view of [a `CASE` whose markers depend on earlier samples](another-series-marker-ended-a-case.md), since a bucket is computed from its own rows alone.

**A difference that was left.** A bucket with one sample and a marker has no `stddev`. That was [fixed later](a-views-stddev-bridged-a-marker.md).

**Another bug.** A time-weighted aggregate of a view's `integer` column failed with an internal error. The planner's copy of the rollup had renamed that column as a `bigint`.

**Test.** `StoredMarkersTest` compares views of 29 aggregates with their plain queries, with flags and without.
