# A time-weighted alarm with an early end was held

**Found by** a model-run outside test of [the fix before](a-baseline-moved-during-the-hold.md). No release had the bug.

**Showed.** An alert on `time_weighted_avg` had a window that ended 2 s before `now()`. Cool rows ended its alarm after 306 s, and the same alarm on `avg` at once.

**Cause.** The scan of such an aggregate has no end, since it needs each series' next sample. The second look took that for a read of later rows, and so took the window for a baseline.

**A fix that we undid.** A scan that weighs a range was counted as ending with that range, and cool rows then ended the alarm in 5 s. The next outside test showed true alarms resolving without any new row.
The second look moves the window's end, and `locf` and `duration_where` carry the last sample over the added time, so the total changes by time alone. A late resolution is better than a false one, so **the bug is open.**

Moving the end only as far as the newest row may be safe. We have not tried it. It would not help where the gateway does the weighing, as over a join: there the search for the next sample is a plain scan.

**Tests.** `HeldAlarmsTest.aCarriedValueDoesNotEndAnAlarmWhoseRowsAreWithheld` failed with that fix. `coolRowsEndATimeWeightedAlarmThatEndsEarly` and `coolRowsEndAnAlarmThatWeighsASubqueryAndEndsEarly` are expected to fail.
