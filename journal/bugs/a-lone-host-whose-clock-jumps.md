# On one host, a clock that jumped ahead deleted live rows

**Found by** reading the docs' caveats, and reproduced with `--role all` under libfaketime: ten days ahead for five seconds and a compaction deleted a row with a day to live.

**Cause.** With no second host, the leader took its wall clock as it was.

**Fix.** A lone host compares its wall clock with monotonic time, and after a jump goes by the earlier of the two. A jump that lasts a day is believed. Never believing one would stop all expiry
on a host that started in 1970 and was then set right.

The day counts from when the jump is noticed. The first fix counted from the last look, which a follower never takes; a tester of the fix read that in the code.

**Test.** `HostClocksTest.aLoneHostBelievesAJumpOnlyAfterADay`.

**What cannot be fixed.** A lone host that starts with its clock a year ahead has the same disk and the same clock as one that was off for a year, whose rows must expire.
`HostClocksTest.aLoneHostThatStartsWithItsClockAheadExpiresNothingEarly` is expected to fail.

**Cost.** After a true correction forward, or a suspend, a lone host expires rows late for a day or until it restarts.
