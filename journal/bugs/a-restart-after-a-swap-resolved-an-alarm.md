# A restart after a swap resolved an alarm

**Found** by a model-run outside test: a true alarm resolved 38 s after its table was swapped for an empty one.

**Cause.** A gateway that took the alarm over knew its run's time, but not its tables. So the empty table refuted it.

**Fix.** `generatorURL` also carries the tables' ids, and hashes of their names.

**Test.** `HeldAlarmsTest.aSwapHoldsAnAlarmThroughARestart`.
