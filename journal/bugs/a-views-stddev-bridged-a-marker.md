# A view's stddev bridged a marker

**Found by** the developer of [the fix before](a-view-bridged-stale-markers.md), and shown on a server by a model-run outside test.

**Showed.** A bucket had one sample and then a stale marker. `coverage` over a materialized view of `stddev(value)` gave 60 minutes, and over the view's query 15.

**Cause.** A view's value was a marker if one of its stored parts was. A sample variance of one sample is null, while its count, its sum and its squares are not. No other aggregate that a view can store is null for a sample.

| Option | Verdict |
|---|---|
| Let the plain query bridge such a marker too | Not built. The two would agree, but both would count the time for which the series was gone. |
| Mark one of the stored parts | Not built. `sum`, `count` and `var_pop` of the same view share them. |
| **Give the variance a test of its own** | Chosen. It is a marker if it is null and a bucket has a marker. The test travels in a label, which only weighing reads. |

Nothing new is stored. A view without flags compares its count of rows with its count of values. Where that does not settle it, as for `stddev(coalesce(value, 1))`, a time-weighted aggregate refuses the bucket.

**Test.** `StoredMarkersTest.aMarkerBesideOneSampleEndsItsVariance`.
