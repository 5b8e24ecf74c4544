# Fewer messages for the log, and why the total did not move

## Problem

The reference load takes 9.8 cores against a roofline of 5, and [trimming functions](cheaper-requests.md) had gained nothing overall. The plan was to take
hops away and share them. Two reactions of the log also made a busy cluster busier: the third replica was woken after a fixed 3 or 8 ms, and one
time-out rolled the log, even after a blackout, when every disk is cold.

## Method

Counts come from the simulator, and repeat exactly. Processor times come from clusters of scale 0.15 that ran side by side on the same ten cores, at a
machine load of 60 to 165, each once and in its first three minutes. Two copies of one build agreed to 2% for each role. Latencies there mean nothing.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| The third replica is woken after four times the usual wait | Appends sent for 100 writes, with syncs of up to 30 ms | 297 | At most 225; the floor is 200 |
| A time-out counts only if another replica was prompt meanwhile | Rolls, when all disks pause for 2.5 s and stay slow | 4 | 0 |
| Small writes share the next entry while one is under way | Calls for each write, 50 at once; alone | 2.11; 3.0 | 1.75; 3.0 |
| An unused log checks its replicas in turn | Calls a second of an idle storage node | 8.2 | 3.1 |
| Small nodes run without G1's refinement thread, and deflate monitors once a minute | Wake-ups a second of those threads and G1's others, for a loaded storage node | 16 | 2 |
| | Their processor time, as a share of the node's | 6% | 2% |

The first rule for rolls took any answer within 250 ms as proof of a better disk. Among syncs of up to 1.5 s one is that quick by luck, and the log rolled.
A replica now counts as prompt only after 4 s without a slow answer.

Sharing an entry gained nothing that we could measure at the reference load. A node takes 15 writes a second, so few of them meet.

## What was not kept

| Tried | Result |
|---|---|
| Syncing the journal on the loop (949b8b9c, removed in e105569d) | Disk nodes took 15 to 20% less time and woke 30% less, which is 3 to 4% of the cluster's time. But queries would wait behind syncs, and a disk that hangs would silence its node, reads and fences included. |
| No read round when an entry is about to leave | Only counted: 23 of 6,000 rounds began at such a moment. Those queries would wait for a sync. S13 is unchanged. |
| Fewer searches for a relay while most peers are late | In a simulated blackout, relayed pings fell by a third, and the cluster recovered no sooner. Most other pings came from the coordinators. |
| 40 to 55% of the heap kept free, so that G1 marks less often | No result: that cluster fell behind its twins on the crowded machine. |

Not built, because of their shares in the profile:

| | Share of its role | Of the cluster |
|---|---|---|
| Planning once for each shape of statement | Parsing and binding are 10% of a gateway | 3% |
| A shorter path through `PeerNetwork`, `Peer` and `Outbound` | 2 to 3% of a storage node, apart from encoding and sending | 1% |
| Running chores on the same tick | 6 of an idle storage node's 48 wake-ups a second | An estimated 0.03 cores |

## The distance left

4571725d against 0.2.0. That build also has the door, and a pulse that no longer wakes the loop.

| | 0.2.0 | Now |
|---|---|---|
| Busy cores at scale 0.15, in two runs | 1.48, 1.73 | 1.47, 1.68 |
| Processor time of a write; of a query | 2.56; 3.88 ms | 2.50; 4.07 ms |
| Wake-ups a second, loaded | 6,293 | 5,605 |
| A storage node of an empty cluster: wake-ups a second; cores | 95; 0.0105 | 48; 0.0077 |
| A disk node of that cluster | 97; 0.016 | 58; 0.012 |
| Its three coordinators, cores | 0.18 | 0.19 |

**The total is unchanged within the noise, so it is still about twice the roofline.** The full load was not run. We had expected that queued requests
would have much to share. With 80 storage nodes they seldom queue at any one of them, and each wake-up finds cold caches and takes 300 to 400 µs.

The profile names four things that are worth more than any hop that is left:

- **Marking cycles.** With 15% of its heap free, a young storage node marks every 10 to 15 s. Each cycle also re-arms the entry barrier of every compiled method,
  which alone was 4.7% of the node. Collection and barriers together were about 13%.
- **Lambdas under the quick compiler.** Each one that captures is allocated by a native call, 3% of a storage node.
- **Read rounds.** Removing them saved 6% on 0.1.0. A whole-tenant query could confirm once for each disk, which needs a new message and a model.
- **Coordinators** are over half of a small empty cluster, and Raft's thread alone wakes 100 times a second in each.
