# Full disks left a `DELETE` one second to count

**Found** by a developer, while following a tester's lead. On full disks, a `DELETE` without a condition failed with "the disks are too full to count the rows" if its owners took over a second. The manual says that it needs no room.

**Cause.** The short limit was meant for owners of 0.5.0, which flush before they count. Those can no longer join a cluster.

**Fix.** The limit is gone, so the hold lasts up to 20 s on any disks.

**The lead itself** was that those 20 s include an outage of the coordinators. That stays: the statement is rolled back with a retryable error, and its repeat succeeds. A `DELETE` needs a leader, and no promise says that it outlasts an outage.

**Test.** `EmptyingTest.fullDisksLeaveItTheSameTimeToCount`.
