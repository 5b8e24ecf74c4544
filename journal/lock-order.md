# Locks that cannot deadlock with a failover

**Problem.** A schema change waits for a region's owner. If that owner is dead, it waits for the failover. If the failover needs
any lock that the change holds, both wait for ever. HBase fixed this at least three times (HBASE-20173, 20634, 28522), and a fourth
bug restored the lock of a finished procedure (HBASE-21050).

| Option | What it needs | Verdict |
|---|---|---|
| Nested locks; a failover takes the table lock shared (HBase) | Every change must release its lock while it waits, by convention | One forgotten release is an outage |
| A failover takes region locks, from any holder and ahead of any waiter | Pre-emption, and a way to tell the holder | The first design |
| A failover takes no lock | Holders of a region lock compare the epoch at each step | Chosen |

Only the last was built. A pre-empted holder has to notice its loss anyway, and the epoch already says it, so pre-emption would
have added a second mechanism for the same fact. This is at least as strong as the rule that it replaces: there is no lock for a
failover to wait for. The state enforces the other half, since `Transition.tail` refuses to reassign a region whose lease is not
sealed and whose release is not confirmed.

**Granting.** A procedure holds its locks when no earlier unfinished one conflicts. Nothing is stored about who holds what, later
procedures wait only for earlier ones, and a waiting exclusive request is never passed. The price is head-of-line blocking: a
DROP DATABASE behind a frozen change stops that database's later changes too. That is why a backup takes no lock. It would
otherwise have stopped writes that bring a new field for as long as it ran.

**Two parts of the design turned out not to be needed.** A sweep for regions with neither an owner nor a procedure: the revocation
and its failover are one entry, and the failover ends only by reassigning all that the lease owns. A procedure that deletes a
dropped table's data: disk nodes ask what they should hold, which also covers a disk that was away.

**Checked by** `SchedulingTest` (200 random lock sets, with the timer off so that a lost wake-up would hang) and by
`KnownBugsTest.aChangeThatIsFrozenForGoodDelaysNoFailover`.
