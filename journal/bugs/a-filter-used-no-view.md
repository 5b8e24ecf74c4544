# A FILTER on the value used no view

**Found by** a model-run outside test. No release had the bug.

**Showed.** In a table from Prometheus, `count(*) FILTER (WHERE value = 0)` read 360,000 rows, though a materialized view stored it. Release 0.6.0 read 100.

**Cause.** The binder labels a `FILTER` that can drop a stale marker. A rollup stored the aggregate without that label, and the scan asked for it with the label, so the two did not match.

**Fix.** Planning drops these labels once the time-weighted aggregates have read them.

**Test.** `StaleMarkersTest.aFilterOnTheValueIsAnsweredFromAView`.
