# A cluster looked healthy while objects had two copies

**Found** by a model-run outside test, on four hosts with cluster version 5 on.

**How it showed.** Two disks were full for five seconds. Two seconds later every node was `up`, and all hosts lost power. One of the other two hosts stayed down, and the other returned empty.
An object then had one copy, on the absent host, and its table waited for that host.

**Cause.** With two usable disks, logs and flushes rightly went on with two copies. But a disk node counted as caught up once it had compared its folders after its start.
It learned of a later miss only at its next comparison, up to 20 s on. Log entries had the same gap, for about 3 s. The splits just before, which we first suspected, played no part, and nothing was deleted wrongly.

| Option | Verdict |
|---|---|
| Commit no flush with two copies | The log has only two as well, and could no longer be trimmed to make room |
| A disk node doubts itself after it refuses a write | It refuses nothing while it is paused or cut off |
| The leader doubts a disk node that it saw unhealthy | The next leader would not know, and no leader sees every cut |
| The owner sends the object again until it is confirmed | The owner may die first |
| **Record each miss in Raft** | Chosen. Only this was built. |

**Fix.** An owner waits up to 250 ms past its quorum for the region's regular disks, and has the leader record those that have not confirmed. That happens in the object store, so it covers flushes, compactions, splits and restores alike.
The end of a segment with a quorum of two is a miss of all its replicas. A disk node reports the latest miss since which it has checked both its logs and its folders.
The record is one number for each disk node. A number for each region would have let a disk node fetch less, but it compares all its folders every 20 s anyway.

**What went wrong.** A comparison counts only if every peer answers. So at first, one dead disk node of four left the other three `catching_up` until it was replaced, and `tallow check disk-turnover` failed.
The status then overlooked a miss while a disk node of the cell was down, which was [undone](disks-looked-safer-than-they-were.md).

**Cost.** None in a healthy cluster, where the quorum is all three disks. While a disk node is away, each object of its regions takes one more request to the leader, and one more change in Raft.
Three hosts promise only two copies, so they neither wait nor report.

**Test.** `ThreeCopiesTest` counts the copies of every live object and sealed log entry at the moment when the status first looks healthy. Three of its cases failed before the fix, and the fourth fails when owners report no misses.
