# Restarts made firing alarms pending

**Found** by a model-run outside test. After two restarts, up to 60 of 60 true alarms waited out their `FOR` again. One restart made an ended alarm fire again, and so did a full quota of series.

**Cause.** A first run wrote `pending` before the history was read, over `firing`. Open rows of the history became alarms, and were sent. A gateway repeated alarms that the other had ended.

**Fix.** No open state is written before the first reading. The history makes no alarm, and quotas do not apply to it. An alarm that another gateway ends is not repeated, and gets a run soon.

**Test.** `AlertHistoryTest.restartsWithinThePeriodKeepAnAlarmFiring` and `quotasDoNotApplyToIt`; `HeldAlarmsTest.aRestartMakesNoEndedAlarmFireAgain`.
