# A longer window refuted a total

**Found by** a tester of the fix for time-weighted alarms with an early end.

**How it showed.** An alert had `HAVING avg(wind) > 5 AND sum(power) < 130`, and every real window had 100. Its alarm was held while the collector was silent, resolved at the first part of the backlog, and fired again with the rest. One on the last whole period resolved when its collector stopped amid a period. `integral` did the same.

**Cause.** The [second look](../when-an-alarm-ends.md) keeps a window's start and moves its end. A total over that longer window passed the limit, which counted as a refutation.

**Fix.** If the query tests a `sum` or a time-weighted total, a second look refutes only while its window has grown by at most a period and a second, and by at most 15 s. A total that really rises is refuted by the first look after its row has gone.

**Wrong guess.** I also kept early ends in place for totals, believing that the end of the last whole period jumps by a period. It moves with the clock, so that only held four sound cases of `HeldAlarmsTest`.

The first form of the fix counted every `sum`. A second tester showed that it held an alert on `last()` which only showed one, so now only a total counts that a step of the query reads.

**Cost.** An alarm on a total ends five minutes late if its period is 15 s or more, or if its turbine recovers during a silence.

**What remains.** Those seconds can still tip a total that is that near its limit. I first allowed two periods, which still took the tester's sum of 100 over 10 s to its limit of 130. Differences such as `max(c) - min(c)` also grow with their window, and are not recognized (`aBacklogEndsNoAlarmOnHowFarItsRowsSpan` is expected to fail). A `count` is left as it was: it guards many alerts on other aggregates, and a silent turbine's alarm must end with its first row. Only a window that slides to each key's newest row would be exact, and the second look is one query for all keys.

**Tests.** Four cases of `StretchedTotalsTest` failed before the fix. `aTotalThatRisesEndsItsAlarmAtOnce` passes either way.
