# Recovering on full cores

**Problem.** With [the door](one-door.md), the reference load on 16 cores still did not come back dependably from a blackout, and came back from a killed host more slowly than 0.2.0.
We read each thread's running and waiting time, every few seconds of a recovery, and found three causes.

All runs are single, with three minutes stored, and with other work on the machine's other cores. That moved the steady use between 61 and 78%, so small differences mean nothing.

## The door was too narrow

On full cores every request is 40 ms late, so the live limit sat at 8. That is 64 requests for 80 storage nodes: none had two to handle in one wake-up, and cold ones
waited for their pages one request at a time. One running cluster was stalled for 10 s, again and again, with the limits changed by hand.

| Live limit; bulk limits | Caught up after, s | Most queries a second |
|---|---|---|
| Adaptive; adaptive | 8 | 1,700 |
| 128; adaptive | 8 | 2,260 |
| 512; adaptive | 7 | 3,090 |
| 128; 16 | 6 | 2,930 |
| The same, with storage nodes at nice 6 | 5 | 2,450 |

With 128 and a backlog limit of 8, a blackout was caught up after 39 s. The build before was still behind after 63 s.

| Option | Verdict |
|---|---|
| A fixed wide door | Not kept. One tenant's flood would add its whole queue to every other tenant's delay. |
| Allow more delay inside, the longer a request has waited outside | Not built, for the same reason |
| **Four places for each line that is behind** | Chosen. One greedy tenant adds four, and an outage over a hundred. |
| Also give backlogs their places after 0.24 s, not 1 s | It failed the test that backlogs get only what live requests leave. They now get them at once, but only while live lines are behind. |

## Every region flushed at once

With that door, a blackout took 70 s. It had nearly caught up after 35 s, when storage workers and disk threads took five cores for half a minute. Inherited rows are flushed after a sixth
of the flush age, which suits one host's regions, and here 6,000 fell due together. The 39 s run had merely finished before the wave.

`Pace` now spreads flushes that no write waits for. Holding them back altogether until the overload ends was worse in the simulator: they then broke the calm, and 22 of 60 runs failed, against 12.

## The kernel shares by thread

With 75 threads runnable, each gets a fifth of a core. A gateway's loop needs a third, so the queue formed in its sockets, where the door cannot see it. Storage nodes now run at a lower priority.

G1 made it worse. It takes waits for a core for work, and shrinks its young generation to meet the pause goal. Collections took up to two cores during replays. Small heaps on crowded
machines now have a fixed young generation, one collecting thread and early promotion. In steady load that took the storage nodes' collectors from 0.39 to 0.12 cores.

| Steady use | Build | Killed host: blind; caught up | Stall: caught up | Blackout: caught up |
|---|---|---|---|---|
| 78% | Before (87487fd3) | 3.4; 24 | 16 | Not in 63 |
| 68% | The door, with both compilers on gateways and disks | 3.7; 17 | | 70 |
| 62% | The door, pacing, priority, the collector's settings and the plan cache | 1.8; 8.1 | 5.5 | 37 |
| 76% | The same, later, on a busier host | 3.4; 16 | 9.3 | 47 |
| 74% | That, with both compilers on gateways and disks | 4.1; 23 | 11 | 58 |

The third row adds four changes at once, so their shares are known only from the threads' times above. The optimizing compiler [saves a core](cheaper-requests.md#flags-side-by-side) later on, but
slows every recovery, so crowded machines stay without it.

## One tenant's heavy queries

We had moved their pacing from the door to the node, where a scan rested once it had used 10 ms. But a whole tenant's query is 60 scans of 2 ms each, and those never rested. Other tenants' p99 rose 10 to 14 times.
A resting scan also kept its worker's place, which in the simulator kept full hosts full: 37 of 60 recoveries failed, against 12. The wide lane now rests as the backlog lane does, and the p99 rises 3 to 4 times.

Threads at idle priority would need no feedback at all. They were not built: a starved Java thread holds up every collection of its node.

## What is left

- **Starting.** A storage node costs 2.2 s of processor time before it listens: 0.9 s of compiling, 0.7 s of drill, and 0.45 s in `main`, half of it the command-line parser. So 99 nodes take 14 s of 16 cores.
  On one machine, a restarted host takes five cores from the survivors for 8 s. Cutting the drill short would save about 0.6 s, and leave the failover path cold.
- **Restarts 12 s apart** overlap on a full machine. A coordinator then needs 20 s to start and be admitted, so two are away at once, and failovers wait. One such run was blind for 71 s, and caught up 38 s after the last kill.
- **A host's return** costs more than its loss. On nine real hosts, a power loss was calm after 2 s, and the return cost 12 s: the cold gateway took its whole share of clients while its host was still compiling.
- **Sharing equal queries** was not built. The reference load's statements differ from second to second and from gateway to gateway, so it would share none.
