# A slewed clock tore checkpoints

**Found by** an outside test of the manual's warnings. With one storage node's clocks 8% fast, 31 of 50 moments and 22 of 25 backups held a write without the one before it.

**Cause.** Owners bounded the leader's time as if the rates differed by 0.1% at most. They noticed a contradiction one call later, and the cuts before it stayed valid.

**Fix.** Both sides read a clock that no daemon slews, and an owner trusts the rates only as far as it has measured them. See [the options](../clocks-that-are-slewed.md#checkpoints).

**Test.** `CheckpointOrderTest.noTimeDaemonTearsAMoment`, which catches a planted fault, and `norDoesAnyLastingRateOfAllClocks`, which failed before the fix. `LeaderClockTest` has rates from 0.82 to 1.22.
