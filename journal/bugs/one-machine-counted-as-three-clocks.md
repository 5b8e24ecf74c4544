# One machine counted as three clocks

**Found by** an outside test of the operator's tools. The clock of a machine under `tallow cluster up` jumped a year ahead, and all 1,000 rows of a table with a TTL were hidden and then deleted.

**Cause.** That command invents three host labels, and the leader counted a clock for each label.

**Fix.** The launcher tells the coordinators when several labels share its machine, and they then keep time as a lone host does. See [the choice](../clocks-that-are-slewed.md#one-machine).

**Cost.** Such a cluster no longer believes that it was off for long. It keeps expired rows until `tallow clock confirm`.

**Test.** `WrongClockTest.hostsThatShareOneMachineDoNotSecondItsClock` and `HostLabelTest`.
