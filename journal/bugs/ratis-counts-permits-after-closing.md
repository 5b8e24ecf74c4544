# Ratis logged `available = -2 < 0`

**Found** once, in the log of a leader that lost office amid several faults. The coordinator stayed ready.

**Cause,** by reading Ratis 3.3.0. A leader that steps down closes the semaphore of its pending requests, which takes away all its permits. A request that is applied at that moment still releases its own, and the semaphore's check then fails. Two were pending.

**Not fixed.** The semaphore belongs to a term that is over, and Tallow learns of commits from the log, not from these requests.

**Test.** `RatisConsensusTest.ratisLetsARequestEndAfterItsLeaderHasSteppedDown` is expected to fail. It shows the semaphore's part, and not the race.
