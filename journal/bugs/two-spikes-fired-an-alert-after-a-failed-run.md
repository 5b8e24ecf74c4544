# Two spikes fired an alert after a failed run

**Found** by a model-run outside test: two spikes of 3 s, with 18 s of cool rows between them, fired an alert with `FOR '20 seconds'`.

**Cause.** For 30 s after a failure, pending alarms were kept whatever the data said.

**Fix.** They get the same second look as firing ones, and are cleared if it refutes them.

**Test.** `HeldAlarmsTest.coolRowsClearAPendingAlarmThoughARunHasJustFailed`.
