# The leader under stolen time

## The problem

On a starved machine the stand-ins' leader handled 30,000 packets a second, and failed five sound nodes over. Rented hosts lose up to half of their processor time to other guests, so a large run might do the same.

We suspected that late deputies were replaced again and again. **That was the smallest cause.** Counts of the leader's messages by type, with stand-ins on three cores, showed up to 13 new deputies in 2 s, but mostly pings, relays, probes and direct calls.

## What was found

`StolenTimeTest` pauses 68 of 72 simulated hosts at random. Its figures are for all these changes together, in one seed. Each row counts the messages that its own change concerns.

| Cause | Change | Before | After |
|---|---|---|---|
| Any node that was 75 ms late stayed with the leader for 8 s, and its neighbours until their next news | At most 12 stay for lateness, and the others go back with the next report | 822 probes a second, with pauses of up to 0.1 s | 210 |
| Every node that missed a peer pinged it through the leader, on half of its ticks | Once a second, after half a second's silence | 124 relays a second, with pauses of up to 0.9 s | 8 |
| A deputy that was half a second late was replaced, and came back after 30 s | It stays until a verdict, and one that fails goes last for ever longer | 6 deputies in three cells | 3 |
| A busy node's pulse reported ten times a second. Stand-ins have none, so this was found by reading. | The leader keeps its reply, and the node counts as alive meanwhile | Up to 30,000 a second from 3,000 nodes, computed | Under 4,500 |

Pauses of up to 0.9 s still cost 12 failovers in 30 s, against 14. A host that is silent for half a second is meant to be given up.

Letting a late deputy stay had a price that we had not foreseen. One that was cut from the leader held a schema change for 2.5 s, so marks now go around a deputy that is late.

**A new leader that is behind** made every deputy late, and nodes then called it directly: about 2,000 calls a second for 8 s, with stand-ins for 1,000 hosts. Requests that can wait now fail with the deputy's call, for up to 10 s. Only `DeputyTest` has run that change at its cause.

## The false failover on 60 hosts

One storage node was silent for about 2 s, pulse and all, while its neighbours answered. Its host was called starved 1.5 s after the verdict, so the evidence was there in time. The logs do not say what stopped the process.
A process on a crowded host now gets 2.8 s. A whole host that is silent still gets 0.5 s.

## A leader that reaches only voters

Real processes were once blind for 13.9 s, and deputies were suspected. The simulator took 6.6 to 7.5 s with or without one: 3 s until a detour counts as a cut, and 3 s more until the hand-over. The first wait is 12 s when many peers are late.

| Option | Outcome |
|---|---|
| Let a voter carry fences and orders | Rejected on paper. Orders would share Raft's link, and nodes could still not call the leader. |
| Hand over when many nodes miss the leader's pings but are vouched for | Rejected on paper. A starved cluster looks the same. |
| **Hand over when at most 12 peers were heard in a second, and more answer through a voter** | 0.6 to 1.6 s until the failover has ended |

## Rounds that are slow by chance

With loss on every link, a sound storage node was emptied in 4 of 24 seeds. Its rounds to the disks were compared with the median, but nodes report only slow rounds, so the median was 0. While many hosts are late, the median now counts as at least 100 ms. Those four seeds pass.

## Real processes

`tallow check lost-deputies` passed on a busy machine, with 1.0 to 1.2 s of blind time. With a leader planted that never acts on a late report, it failed: the stalled deputy cost 5.8 s.
It needs spare cores. On three cores requests timed out before any fault, and twice the first fault took about 6 s, probably because a leader waits 5 s while most storage nodes are behind.

## What is still missed

One run of `tallow bench coordinator --tls --storage-per-host 2 --fields 100 --seconds 16` on nine cores, with a profiler and without a start-up cache:

| | Must | Measured |
|---|---|---|
| The leader's host is lost | 1 s | 1.02 s, and 1.16 s in an earlier run |
| The leader's loop | 20% | 32% |
| Calm | 10 Mbit/s | 12 |
| All coordinators restart | 8 s | 12 s |

The loop's profile is flat: 17% in procedures' steps, 14% in applying entries, 11% in requests and 10% in deputies' reports. In a restart, compilers take 38% of the coordinators' processor time, and sockets with their handshakes 16%.
