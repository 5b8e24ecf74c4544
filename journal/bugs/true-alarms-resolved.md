# True alarms resolved

**Found** by model-run outside tests: after a quota, an outage between two runs, a step of a clock, a swap and a rehearsal. The turbine was hot in every row.

**Cause.** An alarm resolved unless its gateway had noticed a fault.

**Fix.** [An alarm ends when data refutes it](../when-an-alarm-ends.md), and is otherwise held for five minutes.

**Test.** `HeldAlarmsTest` and `WithheldRowsTest`.
