# Stale markers were lost in joins, windows and views

**Found by** a model-run outside test of [the fix before](markers-lost-behind-a-subquery.md). Release 0.6.0 was wrong too.

**Showed.** A series that was there for 20 minutes counted for 60, behind a join by time, a window, another time-weighted aggregate or a materialized view.

**Cause.** `StaleMarkers` knew only the table that gave the time, and none of the other three steps.

**Fix.** Any table's markers count, but not the nulls of a row that an outer join lacks. A window gains a call that says whether its frame has a marker. A time-weighted group is treated as any other. A rollup's aggregate of the bare `value` is null just where its bucket holds only markers, which `RollupShape` notes.

**Open.** A rollup does not store why a computed or filtered input was null, so such a view still bridges markers. That needs another stored part.

**Tests.** `ComputedMarkersTest.aJoinAWindowAndAWeighedGroupKeepTheMarkers` and `StaleMarkersTest`, which has the open case as expected to fail.
