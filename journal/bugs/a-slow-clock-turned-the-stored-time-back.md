# A slow clock turned the stored time back

**Found by** an outside test of the operator's tools. Two hosts restarted, one with its clock a day behind. The cluster's time went back by a day, and a value that an `UPDATE` had replaced showed again.

**Cause.** Between two clocks that disagree, the leader keeps the time that has been reached. It remembered that only in memory.

**Fix.** A leader also counts the stored time as reached. After a blackout it adds the 3 s by which that may lag.

**Test.** `WrongClockTest.oneSlowClockOfTwoDoesNotTurnTheTimeBackAfterABlackout`. Its first form passed without the fix, since a storage node that starts with the leader hears the stored time and reports it back.
