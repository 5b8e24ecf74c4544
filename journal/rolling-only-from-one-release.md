# Rolling only from one release

## Problem

0.5.1 could run beside any release from 0.2.0 on. That took 87 version checks in 64 files, and a second form of many messages. Each form was a combination that tests had to cover, and few did:
four of the known losses and wrong answers needed a running node of 0.4.0 or 0.5.0. They could not be fixed, since the faulty code was the old node's.

## Decision

A build speaks versions 5 and 6. Any older cluster upgrades in steps or by a full stop. Code that reads stored data stays: `Transition`'s three checks, the old tags of steps, `OlderViews` and the old payloads.

### Telling 0.5.0 from 0.5.1

Both greet with versions 2 to 5, and neither says its release anywhere. Both are frozen, so only a difference that they already have can serve.

| Option | Against it |
|---|---|
| The jar's version on the host that rolls | It misses a gateway of 0.5.0 on another host, which is what an unfinished upgrade leaves, since gateways went last. |
| `Build.isUpgraded` in the leader's state | 0.5.1 keeps it only for storage nodes, and no request returns it. |
| A probe, whose reply has `expiryNanos` from 0.5.1 on | A probe is an order. One from the command line would lift a backup's hold on expiry until the next real one. |
| One question for each role | Four questions, and none was found for a disk node that changes nothing. |
| **A hint that 0.5.0 skips and 0.5.1 fails to read** | It is a trick, and needs a constant that no owner follows. But it works in every role and changes nothing (`ReleaseQuestion`). |

The roll, `cluster restart` and a folder's first start on this release ask every node. The leader asks each node without version 6 before it joins, and all of them when it takes office.

A folder at first noted the check as passed when no coordinator answered. So a node that started before coordinators of 0.5.0 served under them, and a refused full stop switched the check off for good.
Such a node now checks once it is ready, and stops if it must. It does not check at every start, since one stray old node would then keep every restarted node down.

### Nodes that come after the check

Being refused as a member at first cost a node of 0.5.0 nothing. A model-run outside test showed three ways around the check on real processes (`LateNodesTest`):

| Case | What happened | Now |
|---|---|---|
| A gateway of 0.5.0 starts late | It passed `/health`, and its failed `COMMIT` deleted a later write. `--turn-on` did not know of it. Its catalog then stood still, so it took writes under a dropped token. | Its request for the catalog names no node, and is the same as 0.5.1's. So the leader gives such an asker a first catalog only while a gateway of 0.5.1 is a member, and followers give none unless the leader has referred it. `--turn-on` is refused while a node of 0.5.0 calls. |
| A coordinator of 0.5.0 starts late | Raft needs no membership, so it was elected | It gets no vote. Its standing lacks a hint that later releases always send. |
| A folder has passed the check, and the cluster goes back to 0.5.0 | The node served under that leader, and a failed `COMMIT` deleted a later write | Once ready, it stops if most coordinators run 0.5.0 |

In the middle of a roll, a gateway of 0.5.0 that starts can still get the catalog, from a coordinator of 0.5.1 or beside a gateway of 0.5.1. Nothing in its requests tells it apart.
The price is that a gateway of 0.5.1 needs a leader to start, and that no leader is elected while only a coordinator of 0.5.0 has the latest entries.

### Proving that no older node runs

| Option | Against it |
|---|---|
| Raise the version unasked, as before | An operator who restarts only the coordinators loses the way back, and the other nodes can no longer reach them. |
| Call every node on record | A rehearsal on a copy would find the original's nodes, and never start. A copy must not call them at all (S17). |
| **Listen for 5 s before the first entry** | It costs 5 s once. A paused node is not heard, but its greeting is refused when it wakes, so safety does not rest on the wait. |

## What the deletion showed

The log's own fault tests had always run at version 2, because nothing told their writer the version. So they never met a withdrawal or a shared read. With the floor raised, 20 of 900 cases failed.
All were the model coordinator's faults: it dropped withdrawn segments, and the test took a withdrawal for an acknowledgement. The tests now also check that no withdrawn entry is replayed.

Two simulator tests failed only because the stream of random numbers had moved. `LostReplyTest` sent its move through any gateway, and now drew the paused one.
`TornSubqueryTest` left each timed-out statement running, and its last one queued behind them. It now requires each of ten statements to commit the right value.
Its new case, in which no owner can keep a snapshot, stored 12 where the table only ever had 11. `Isolation` now counts writes there too.

I first meant to delete the older form of whole-series scans. But a gateway of 0.5.1 sends it at version 5 whenever rows wait in a block, so owners must still read it. It stays, as `MergeableSteps`.
