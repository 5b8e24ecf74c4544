# A slow run left the history open

**Found by** an outside test that recorded alarms under faults.

**How it showed.** After a gateway was cut off, `tallow_alert_history` ended with `firing` for an alarm that Alertmanager had resolved, and still did 400 s later. Another alarm's entries ended with `pending`.

**Cause.** The gateway came back, read the history, and found its alarm closed by the other evaluator. It recorded the alarm again, at the present time. Its slow run then ended the alarm, and dated that by the run's planned moment, which was earlier.

**Fix.** `Alarms.record` never dates an entry before the alarm's latest one. At equal times the later state stands last. This also covers a `pending` that [a late run](a-late-run-let-a-spike-pass-for.md) dates by its end: the next run is planned after that, but the review of an earlier run may still be going on.
An entry over a minute ahead of the clock does not count. Gateways do not read that far, and a clock that was once wrong would otherwise misdate the rest of the alarm.

**Rejected.** Dating every end by the clock is simpler, but then two evaluators never write the same row.

**What remains.** A slow run's end can still be dated before the row ended, by that run's length. By the code, a key's next alarm can be dated before a postponed end, if its run began before that. The next reading then records it again.

**Test.** Both cases of `LateRunsTest.aSlowRunEndsAnAlarmAfterItsLatestEntry` failed before the fix. `AlertHistoryTest.aClockThatWasAheadDoesNotDateTheEnd` fails without the limit of a minute.
