# A hold ran on while disks were full

**Found** by a model-run outside test: a gateway restarted while all writes failed, and a true alarm resolved five minutes later.

**Cause.** A gateway tests for writes by writing a held alarm's last entry again. It had none for an alarm that it had taken over, and so tested nothing. The older tests' faults were shorter than the hold, and passed by that alone.

**Fix.** It then writes the alarm's `firing` entry.

**Test.** `AlertsTest.fullDisksStopTheHoldOfAnAlarmThatWasTakenOver`. The three older tests now outlast the hold.
