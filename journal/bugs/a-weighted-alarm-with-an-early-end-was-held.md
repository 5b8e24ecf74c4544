# A time-weighted alarm with an early end was held

**Found by** a model-run outside test of [the fix before](a-baseline-moved-during-the-hold.md). No release had the bug.

**Showed.** An alert on `time_weighted_avg` had a window that ended 2 s before `now()`. Cool rows ended its alarm after 306 s, and the same alarm on `avg` at once.

**Cause.** The scan of such an aggregate has no end, since it needs each series' next sample. The second look took that for a read of later rows, and so took the window for a baseline.

**A fix that we undid.** A scan that weighs a range was counted as ending with that range, and cool rows then ended the alarm in 5 s. The next outside test showed true alarms resolving without any new row.
The second look moves the window's end, and `locf` and `duration_where` carry the last sample over the added time, so the total changes by time alone.

| Option | Verdict |
|---|---|
| Move the end only as far as the table's newest row | Not built. Other turbines go on reporting, so a silent one's value would still be carried. |
| Hold a last value only up to the former end | Built as a planted fault. A series whose next row lies beyond the moved end is still stretched, and all four cases of `aTotalStaysAsItWasUntilARowEntersItsWindow` resolved falsely. |
| Seek no next sample in a second look | Not built. A linear total would shrink at the former end, with no new row. |
| **Past the former end, weigh each series only up to its newest sample in the range** | Chosen. A total then changes only when a row enters the window, as a plain sum does. |

**Fix.** The weighing carries the former end, to the nanosecond. Storage nodes know it from cluster version 7 on, and until then the gateway weighs a second look. Cool rows end the script's five alarms in 5 s, and both scripts of false resolutions pass.

**A worse bug beside it.** Where the gateway weighed a `locf` total, it sought no next sample, so the end had always moved. A true alarm over a grouped subquery resolved in the simulator without any row. The same rule mends that.

**Still held.** With buckets the end stays, since time alone would add empty buckets, which an outer aggregate can count. Where the gateway weighs, the search for the next sample is a plain scan. A subquery with its range outside is even read whole, and a window function in it may really use later rows. Such a scan cannot be told from the present side of a baseline.

**Tests.** In `HeldAlarmsTest`, `coolRowsEndATimeWeightedAlarmThatEndsEarly` and the subquery of `aCarriedValueDoesNotEndAnAlarmWhoseRowsAreWithheld` failed before. `coolRowsEndAnAlarmThatWeighsASubqueryAndEndsEarly` is expected to fail, as are its twins for a join and for buckets. Both twins pass with a plain `avg`.
