# Calming down on busy cores

**Problem.** The simulator's check that a cluster at peak calms down failed on 5 of 360 new seeds. Three of those were rolling restarts that were still far behind after two minutes.
[Earlier changes to the door](what-keeps-peak-runs-from-calm.md) had not helped. This time we added up the simulated processor time by thread and kind of work, and the longest wait in each thread's queue.

## Causes

| Found | Change |
|---|---|
| One storage node did three times its usual scans, and almost none was answered. It began the oldest first, and their clients gave up just before the end. | After a wait of 0.25 s the newest begins first. A scan that has not begun when its caller's patience ends is refused. |
| A gateway on a full host lagged by 2 s, and still got a fifth of the new connections | It sends clients away while most other gateways do four times better |
| Only nodes at ease become heirs, so in a rolling restart one node got 53 of the 77 regions | On busy cores, an heir stops at twice the regions of the emptiest node |
| Eight regions at once went back to a cold node, and each was blind for 3 s | `GradualMoves` |
| A node with 15 regions could flush at eight times its usual rate | That needs idle cores |
| The writes of the clock's tick passed the door in several rounds | Writes have their own limit, and a burst gets 32 places |
| A new leader took a busy node for a slow one, since it had the old complaints but no record of the node's load | A node's first report can excuse it |

Two more causes led to needless failovers. A node that answered probes, but had not yet heard of its new lease, counted as silent. And a probe timed out after 1.1 s, so a node that lagged by more than that never gave an answer that counted.
That probably explains the 12 sound nodes that were failed over after a blackout of 100 real hosts.

## Each change by itself

The figures are the time until calm, in percent of the test's limit: the mean and the worst of six seeds on hosts with their own cores. A failure counts as 120. Any change gives a seed a new run, so differences under about 10 are chance.

| Change alone | Blackout at 70% | Rolling restart at 70% | Rolling restart at over 82% |
|---|---|---|---|
| None | 70; 83 | 65; 75 | 79; 120 |
| Newest scans first | 68; 81 | 62; 68 | 55; 74 |
| Credit for only eight scans from each gateway. Not kept, since it would cap a large node. | 65; 80 | 58; 68 | 59; 67 |
| Every gateway that lags fails its health check. Kept only in comparison with the others. | 67; 75 | 67; 93 | 55; 63 |
| 32 places for writes alone | 60; 68 | 78; 120 | 78; 120 |
| Flushes in one second of sixteen, on a full host. Not kept. | 67; 80 | 60; 78 | 69; 120 |

Four seeds of a surge, at 84% and with a short flush age, took 35 (87 at worst) with the first and fourth of those. Spreading flushes evenly made that 15 (28).
Resting between the turns of each flush made it 13 (19), and was not kept, since urgent flushes and corrections share those turns.

Higher fixed limits of 32 writes and 16 queries failed three of `DoorTest`'s cases, because a lasting overload then kept a long queue inside the cluster. So only a burst gets them.

## The pace of returning regions

Our first guess, that one move at a time is always gentler, was wrong. The moves then went on long after the cluster had caught up, and each spoilt a few seconds.

| Rolling restarts at 70% | Mean; worst |
|---|---|
| Up to 16 moves at once, as before (8 seeds) | 64; 85 |
| One at a time until openings are quick (the same 8) | 63; 75 |
| The same, from the fullest owner first (14 other seeds) | 77; 120 |
| **The same, but a saturated owner need not wait, and a busy node takes regions only from a much fuller one** (those 14) | 57; 88 |

## Result

Of the seeds 100000 to 101999, **1,998 passed, so the aim of 2,000 is missed.** Seeds 100179 and 101730 caught up in time, but a few rows were then late every 10 to 15 s. None lost a write, gave a wrong answer or failed a sound node over.
The seeds ran on a build just before f11c9f52, so they may not repeat on another.
Seed 20208, which the test suite runs, also failed on f7213a88. It caught up after 63 s, but one node kept 19 regions and another 12, and rows were late every 10 s. It passes on 147965bf only because it gets a new run there.

| Mean seconds until calm, of the runs that passed | Before, 40 seeds each | After, 222 each |
|---|---|---|
| Blackout | 44 | 37 |
| Rolling restart | 36 | 33 |
| Host killed | 19 | 13 |
| Cold start | 22 | 20 |
| Half the cores | 14 | 10 |
| Split | 10 | 7 |
| Three times the load | 8 | 5 |
| Stall; backlog | 9; 8 | 9; 9 |

After a blackout, the gateways' loops still lag by 1 to 2 s for about 20 s. A door that admits less while its own loop lags gained nothing: 57 (73 at worst) against 55 (75), on 14 seeds.

## A slow host

Each fault ran once on six hosts, at a twentieth of the reference load with two minutes stored. The target for calm is 15 s, and **packet loss misses it,** for a reason that we have not looked into.

| One host has | Blind, s | Calm after, s |
|---|---|---|
| 300 ms of delay | 1.37 | 6.3 |
| A seventh of its processor time | 0.65 | 6.6 |
| Slow syncs | 0.10 | 0 |
| 10% loss | 0.28 | 19.5 |

## A rack of real hosts

When 20 of 100 one-core hosts stalled, all failovers were done within a second, and most tenants were served after 3 to 12 s. Seven were blind for 17 to 24 s.
They came back as the balancer moved 30 regions to three other nodes, and it had rested for 15 s because of the failover. It now relieves saturated nodes during that rest. That has not been run on real hosts.
