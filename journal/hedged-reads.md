# Hedged reads from heirs: safe, useful, and not kept

## Problem

A query for a stalled node's region waits for the verdict: 0.5 s for a host and 1 s for a process. Its [heir](heirs.md) holds nearly all of the answer.

## The rule

The first idea was that an heir may show what a quorum of disks holds, since any seal would keep that. A model of one log on four disks, with a
roll, a failover and one hedged query, says otherwise. It was searched exhaustively with two entries.

| The heir hears two replicas, and answers | States | Flaws |
|---|---|---|
| Always, from the longer copy | 13.2 million | It shows a write that is then lost, or that the owner's next answer lacks |
| If both hold the same | 9.2 million | The same two. A roll ends a segment at the last *acknowledged* entry (S11), so an entry on two disks can still be dropped. |
| If the writer has told one of them that all of it is acknowledged, using the segment of its last briefing | 6.9 million | It misses an acknowledged write, made after a roll |
| The same, using a segment that the coordinator named after the query began | 10.5 million | None |

So the rule is: **an heir answers only from a manifest and segments read linearizably after the query began; only if the region has no record between
what a quorum of the open segment has been told is acknowledged and the longest of their copies; and only if the table's version is still current after that.**

## What was built

b401912a has the model and a prototype. Appends and confirmations tell the disks what is acknowledged. A gateway hedges any scan that is 100 ms old, and the heir
builds a region for that one scan from its cache.

It passed 600 simulator seeds. With the check for unacknowledged records taken out, 25 of 150 seeds failed. One seed of `tallow check promises`, with 13
faults, did **not** find that planted fault.

One run each of five faults, on a busy machine:

```sh
tallow bench fleet --scale 0.04 --storage 6 --disk 4 --gateways 2 --queries 2500 --stored 300 \
    --fault stall:storage --stall 2 --fault-gap 3 --repeat 5
```

| | Without | With |
|---|---|---|
| Farm queries for the stalled regions: p50, p99 | 360 ms, 1,690 ms | 124 ms, 620 ms |
| Turbine queries | 310 ms, 1,870 ms | 81 ms, 490 ms |
| Blind time | 1.4 to 2.1 s | 1.2 to 1.7 s |
| Cores without faults | 2.6 | 2.6 |

Blind time includes a write, which no hedge helps, so that difference is probably the machine's noise. In the simulator, where every region is written many times a second, only 6 of 40
whole-table queries were answered by heirs (in 0.11 s; the rest took 1.1 s). An owner's last entry is never known to be acknowledged, and such a query usually needs it.

## Why it was removed

- It cannot move blind time, and helps least where regions are busiest.
- Each hedge costs two Raft barriers and the opening of a region. A host's failover at the reference load has 500 to 4,000 scans that take over 100 ms, most of
  them at healthy nodes, and the leader is then the bottleneck. Hedges would feed that overload.
- It is a second path to an answer, which the checker does not yet guard. It also lacks the fair queues, memory charges and cancels of the first.

It is worth another try if hedges start only on a node's proven silence, and share one rebuilt region.
