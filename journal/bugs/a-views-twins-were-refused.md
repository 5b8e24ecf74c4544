# A view's FILTER and CASE twins were refused

**Found by** a model-run outside test. No release had the bug.

**Showed.** A view had both `sum(value) FILTER (WHERE value > 1)` and `sum(CASE WHEN value > 1 THEN value END)`. Time-weighted aggregates of either were refused, and making the view again did not help.

**Cause.** The two are stored as one column, and a column had one test for stale markers. The `FILTER` drops a marker, and the `CASE` passes it on.

**Fix.** An aggregate whose part is shared in that way carries its own test, as [a sample variance does](a-views-stddev-bridged-a-marker.md). The flags were stored already, so no view need be made again.

**Tests.** `StoredMarkersTest.aFilterAndItsCaseKeepTheirOwnMarkers`. A neighbouring refusal, `UNCLEAR_MARKERS`, had lost its test. It still occurs where the groups are joined to the aggregate's time, which `StaleMarkersTest.aMarkerThatNoSeriesCanSettleIsRefused` shows.
