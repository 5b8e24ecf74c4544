# A time-weighted alarm with an early end was held

**Found by** a model-run outside test of [the fix before](a-baseline-moved-during-the-hold.md). No release had the bug.

**Showed.** An alert on `time_weighted_avg` had a window that ended 2 s before `now()`. Cool rows ended its alarm after 306 s, and the same alarm on `avg` at once.

**Cause.** The scan of such an aggregate has no end, since it needs each series' next sample. The second look took that for a read of later rows, and so took the window for a baseline.

**Fix.** A scan that weighs a range counts as ending with that range.

**Still held.** If the gateway does the weighing, as over a join or a subquery that groups, the search for the next sample is a plain scan, which still counts as a read of later rows. The survey could skip that search, but its result would then change. A later stage might scan nothing, and a true baseline would move. That was not built.

**Tests.** `HeldAlarmsTest.coolRowsEndATimeWeightedAlarmThatEndsEarly` and `aTimeWeightedBaselineKeepsItsEnd`. `coolRowsEndAnAlarmThatWeighsASubqueryAndEndsEarly` is expected to fail.
