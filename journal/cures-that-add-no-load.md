# Cures that add no load

## Problem

On a busy cluster, 0.2.0's own reactions kept trouble going. After a blackout it moved 3,962 regions "which do not open". Loading history got 46 of 200 hosts
called slow. Hosts restarted 12 s apart refilled at 3 regions a second, so the last held 2,000. A split revoked leases whose logs it could not seal. Meanwhile a
host that had lost half of its cores stayed healthy. [Health](../docs/internals/health.md) has today's rules.

`RecoveryTest` shows the blackouts, slow openings, splits and restarts in the simulator. 13 of its 18 cases failed on 0.2.0's logic.

## One budget, and a target that is better off

Four policies each had a limit of their own, and none looked at its target. Now a cure needs a place on a node that is at ease.

| Found on the way | Done |
|---|---|
| After a blackout the balancer moved regions from the first nodes up to the next | No cure until the nodes are back, and no balancing for 15 s after a failover |
| With all hosts on the same cores, regions went from warm nodes to cold ones that waited just as long | A node that waits twice as long as it runs is not at ease |
| The balancer filled a relieved host again as soon as its probation ended | Nor is one whose host's cores are full, or four times as hard to get as the others' |

## Handing back

A region remembers the node that a failover took it from. That is in Raft, since the leader's host restarts too. The log spans that a region replays name that
node as well, but only until its next flush.

The plan was to name the returned node heir, and then give it everything in one step. A planned move's warm-up already fetches what an heir holds, so no heir is
named. And one step was wrong, because the node's code is cold:

| At a time, for each node | In the simulator, at 70% of a host's cores (`PeakTest`, seed 38) |
|---|---|
| 16, which was all of its regions (6200c89) | Each took 4.9 to 7.2 s to open. Calm after 39 s. |
| One more than half of what it has, and none while its host is full | **Chosen.** 0.6 to 2.2 s. Calm after 20 s. |

On nine real hosts the first form left a host's regions blind for 1 to 2 s. On one machine, at 38% of its cores, it returned 336 regions in 3.4 s.

Regions **still pile up** when restarts come faster than a returned host warms. It is then at 100% with a few regions, and rightly takes no more. Six of `PeakTest`'s
worst rolling restarts (seeds 12, 39, 66, 210, 327, 543) have 77 regions on five hosts, 3 to 8 s apart:

| | Most regions on one host | Runs that calmed down in time |
|---|---|---|
| As it is | 42 to 58 | 2 |
| A failover passes over an heir that is far above its share | 41 to 47 | 3 |
| Also, heirs are chosen among all sound nodes, and named once the chosen one is at ease | 33 to 52 | 3 |

Neither is in. The gain is small, and with the second a region could wait without an heir for as long as one host is crowded.

On one machine at 62% of its cores, eight hosts restarted 12 s apart did not calm down either (6200c89, before the growing batches). Processes took 10 s to start, on
the cores that the others needed, and two coordinators were down at once. That run was not repeated.

Probation stood in the way: 5 s and then a trial region. It is now 1 s after a first death, and the trial is gone. With 4 s after a spell of slowness, one
simulated run had slow service again 30 s after the fault began, so that wait starts at 8 s.

## Silence

| A limit that grows with | Innocent nodes failed over, in 80 simulated runs with 10% loss on every link |
|---|---|
| The host's own silences, and those that a third of the hosts share | 5 |
| The same, but what hosts share is how late their answers are | **0** |

Witnesses end a silence early, so silences hid how bad the network was.

## A busy host or a robbed one

Both wait for cores, and moving work off the busy one was what 0.2.0 got wrong. They differ in who uses the cores, so each node also reports its process's share.
A host's waits are compared as a ratio to its running time, or on shared cores the host with the most work would always stand out.

## Splits

With real sockets, at 3% of the reference load on a busy machine, every region served 0.2 to 0.9 s after the heal of a 12 s split. That is three splits of 2 hosts
from 5, and four of 3 from 6.

## Idle nodes

The pulse no longer wakes the loop, and a host's nodes answer probes in turn. With ten storage nodes on each host, one of them wakes 48 times a second,
against 88. The JVM's own threads are 21 of those.

## Size

The count is of `coordinator/health`, `Pulse`, `Punctuality`, `Fitness`, `HeirNamer` and the classes that start cures, without the balancer. Constants are named numbers and durations.

| | Classes | Constants | Lines |
|---|---|---|---|
| 0.2.0 | 25 | 56 | 2,296 |
| Now | 22 | 61 | 2,495 |

The aim was fewer of each, and it was **missed** for constants and lines. Trial regions, a second state machine for hosts, the table of 13 timings, the leader's
separate clock and the four limits are gone. Starved hosts, handing back, racks, the test for a log that can be sealed and a blackout that outlasts a leader are
new, and took more. The rules for slow and cut-off peers were left as they were, since each has a simulated fault behind it.
