# What keeps peak runs from calm

**Found by** `PeakTest`: 7 of the seeds 20000 to 20269 were not calm in time. [A later entry](calming-down-on-busy-cores.md) has most of the cure. A later count, with a milder surge, was 4 of 270. Any change gives every seed a new run, so that difference alone proves nothing.
No change to the nodes that was tried helped. The failing seeds were read, and run again without their fault. They are of three kinds.

## Collectors that a surge leaves bunched

After three times the load, two seeds had late rows for good, on cores that were less busy than before. The test made the surge by dividing each collector's period by three.
When it ended, all 140 went on writing within the same third of each second. A load in which they keep their place in the second did better, and was used for the count of 4.
A second reader found it no stricter, and real collectors do write in bursts. So the test has its old load again, and these seeds count against the system.

| 20 surges on own cores, 76 to 85% busy | Failed | Seconds not calm, after the first calm one |
|---|---|---|
| Bunched | 4 | 19% |
| In their places | 1 | 6% |

## Runs that are not calm without a fault either

Three of the four that remain are labelled 81 to 83%. Without their fault they use up to 88%, and lose their calm again and again. Nearly all that is late then is rows, which fits the quarter of the collectors that write on the clock's tick.
They recover, but not to 15 calm seconds in a row. [The load is higher than its label](no-cure-without-harm.md#still-open), and it was left so.

## Slow recoveries of cold hosts

These are real. After a blackout or a rolling restart on own cores, 76 to 85% busy, the first calm second comes after 61 s on average. One rolling restart at 70% took 57 s, and did not stay calm.

In the blackout that was profiled, almost nothing was served for 30 s, in which the cores had 150 s. Opening and summarizing regions in cold code took 29 of them, flushes 8, and handshakes with clients that kept timing out 15.
Most of the rest went on queries, few of which were answered. The gateways' loops were seconds behind, so their answers to probes came too late to count, and after 20 s the leader had them send their clients away.

| Tried on 24 such seeds, and not kept | Failed | First calm, mean |
|---|---|---|
| Nothing | 4 | 61 s |
| A probe waits longer for a node whose pulse is heard | 4 | 63 s |
| The door refuses at once while its loop is over 0.5 s behind | 2 | 60 s |
| A request keeps its place at the door for longer while the loop is behind | 3 | 60 s |

None shortens the recovery by more than chance does. Not tried: accepting fewer connections while the loop is behind, which the simulator's port cannot model.

**Test.** `PeakTest.calmsDownInTheHardestRunsToo` is expected to fail.

## Later

That test skipped itself when all runs passed, so it could never fail. With [paced background work and a wider door](chores-and-the-door-after-an-outage.md), and other changes that
give each seed a new run, the seven seeds were calm for 15 s after 11, 30, 43, 52, 59, 78 and 79 s. The test now fails if one is late by the usual limits.

With [paced compactions](compactions-at-a-cold-start.md), 4 of 300 new seeds of blackouts, killed hosts and rolling restarts were not calm in time: 40365, 40467, 40503 and 40890, all at 76% or more.
In 40365 and 40503, hundreds of requests were still waiting. The others were calm after 43, 19 and 38 s on average.
Seed 20009 failed on that build too: it recovered, and then kept losing its calm on cores that were about 87% busy. It passed again once unrelated changes had given it a new run, so that is no cure.
