# Where a recovery spends its time

**The result:** on 16 cores nothing waits for a disk or a timer. The cores are full from the second second on, and half of their time goes to a hundred JVMs that each compile and interpret the same code.

The tables of phases are single runs on [an Intel rig](the-order-of-a-recovery.md#the-rig), with the reference load and over an hour stored. A sampler read each thread's `schedstat` and the kernel's other accounts every second. One more run had async-profiler in every node.

## A blackout

A phase gives the seconds until half, 90% and all of its nodes, regions or tenants had finished. Shares are of the 16 cores' time, since the row above. Sending is part of the kernel's share.
"Queue" is the mean number of threads that waited for a core. Some thread waited for the disk for about 3% of the time at most.

| | Took | Limit | Computing; kernel; idle, % | Queue | Why the last were last |
|---|---|---|---|---|---|
| **4ff29b946** | 49.6 s | 8.3 s | | | |
| Storage nodes listen | 9.0, 9.0, 9.1 | 7.8 | 74; 23; 3 | 117 | No tail |
| New owners are chosen | 10.8, 11.5, 11.5 | | 91; 7; 1 | 95 | No tail |
| Regions are open | 20.1, 27.3, not known | | 92; 8; 0 | 195 | They competed with requests for the open ones |
| Tenants have written and read | 35.6, 44.5, 49.6 | 0.5 | 87; 9; 3 | 142 | The largest waited for others, on the gateways' loops |
| **With [cheaper starts](less-work-in-a-cold-node.md) and [another order](the-order-of-a-recovery.md)** | 30.7 s | 8.3 s | | | |
| Storage nodes listen | 7.3, 7.7, 7.8 | | 71; 23; 5 | 82 | No tail |
| New owners are chosen | 8.5, 8.9, 9.3 | | The same stretch | | They waited for a leader, until 7.6 |
| Regions are open | 13.8, 15.6, not known | | 89; 11; 0 | 143 | Not examined |
| Tenants have written | 19.6, 21.4, 22.0 | | 91; 8; 1 | 136 | Ports opened at 16.8 |
| And read | 27.4, 30.6, 30.7 | | 91; 8; 1 | 183 | The three largest, with the most regions to wait for |

Moves open regions too, so the last opening cannot be told. The limit is [the earlier one](where-the-time-goes.md#how-the-limits-were-counted): starting 100 JVMs, and one round of probes. A storage node's start has since become half as dear, so the true limit is now lower.
Opening would need about 2 s if only the replay counted, and takes 7.

| Core-seconds until the last tenant | Before | After |
|---|---|---|
| Storage nodes' compilers | 140 | 101 |
| Their loops | 184 | 104 |
| Their workers, and all main threads | 140 | 89 |
| Other compilers | 41 | 32 |
| Gateways | 101 | 38 |
| Disk nodes | 83 | 50 |
| Voters | 34 | 20 |
| Collectors of garbage | 40 | 20 |
| All, with the kernel's own work | 778 | 472 |

In the profile of the first build, 94 of the storage nodes' core-seconds were the interpreter's. No method of ours had 5.

## Restarts

Twelve seconds leave about 70 spare core-seconds on that rig. These are cores, over one kill and restart.

| | Steady | First kill | Sixth kill |
|---|---|---|---|
| Compilers and main threads | 0.2 | 1.5 | 2.9 |
| Storage loops | 3.5 | 4.3 | 4.2 |
| Their workers | 0.7 | 1.0 | 1.9 |
| Gateways | 2.0 | 2.5 | 2.3 |
| Disk nodes and voters | 2.6 | 2.7 | 2.8 |
| Idle | 6.1 | 3.1 | 0.7 |
| Queue | 13 | 33 | 114 |

At the sixth kill, the worst of that run, new owners were chosen after 2.1 s. Regions with an open heir served after 2.2, 3.1 and 3.9 s, and the others after 2.8, 4.9 and 7.9. The last were on the host that had restarted one turn before.

## In turn with 0.6.0

4212f71c7 and 0.6.0 took turns on a 32-core AMD EPYC machine, with the nodes on 16 cores and 61 to 97 minutes stored. That commit's `bin/time-recovery` is the method. No failover was false. No answer was wrong in the first five runs, and the sixth was cut off before its count.

| | 0.6.0 | | | New | | |
|---|---|---|---|---|---|---|
| Run | 1 | 3 | 5 | 2 | 4 | 6 |
| The cores waited for their host, s | 2 | 155 | 47 | **1,279** | **1,593** | 1 |
| Busy cores before the faults | 11.1 | 10.2 | 10.0 | 10.8 | 9.4 | 8.4 |
| Write p99, ms | 86 | 104 | 108 | 770 | 75 | Cut off |
| A turbine's query, p99 | 55 | 63 | 77 | 651 | 38 | Cut off |
| Blackout: blind, s | 48.3 | 40.0 | 42.7 | 34.4 | 43.2 | 24.5 |
| Caught up | 52.2 | 43.6 | 48.9 | Over 60 | Over 60 | 29.7 |
| Calm | Over 60 | Over 60 | Over 60 | Over 60 | Over 60 | 37.7 |
| Restarts: blind | 14.3 | 11.5 | 13.5 | 86.1 | 11.0 | Cut off |
| Calm after the last | Over 60 | 25.3 | Over 60 | Over 60 | Over 60 | Cut off |

**Every target is missed, since each is for the worst of three runs.** Two of the new code's three lost about a sixth of their processor time to the machine's host, and we cannot tell in which phases. In the first, 8 requests were unanswered after 120 s.
Its one quiet run met the blackout's 28 s, and reached the hour that we had for all six before its restarts. So a gain in blackouts is likely, and agrees with the rig. **No gain in restarts is shown.** Nor are those alike: the new code's began once the cluster was calm again, under a second generator, and 0.6.0's followed the blackout at once.

## Restarts alone

919439ad3, which is ae3389020 with the script, then took turns with 0.6.0 on the same kind of machine, with 58 to 85 minutes stored. Every run's restarts began from calm. No answer was wrong, no request was unanswered after 120 s, and no failover was false.

| Run | Blind at each kill, s | Calm after the last | Tries that timed out | Core-seconds stolen |
|---|---|---|---|---|
| 1, 0.6.0 | 2.8, 2.9, 4.2, 4.6, 5.3, 5.7, 8.0, **9.0** | Over 60 | 11,037 | 1 |
| 3, 0.6.0 | 2.2, 3.1, 2.5, 4.1, 3.9, 7.9, 7.3, **8.8** | 30 | 1,615 | 2 |
| 5, 0.6.0 | 2.0, 2.7, 3.9, 6.5, 6.3, 9.4, 6.7, **10.7** | 26 | 3,215 | 2 |
| 2, new | 1.6, 1.5, 3.0, 2.7, 3.5, **10.5**, 5.1, 7.3 | Over 60 | 4,242 | 3 |
| 4, new | 1.5, 2.0, 3.6, 2.4, 3.2, **6.1**, 4.8, 4.8 | 38 | 605 | 2 |
| 6, new | 1.6, 3.4, 4.7, 4.2, **72.5**, 58.1, 45.9, 38.1 | Over 60 | 66,219 | **970** |

**On a quiet machine the new code is no worse.** The reports of runs 1, 2 and 6 said FAILED because calm did not come within 60 s, and run 6 also passed the promised 30 s.
Run 6 collapsed at its fifth kill. In those 12 s the machine's host took 137 core-seconds, a third of all 32 cores, and 102 in the next. It had taken at most 33 during each earlier kill.
But the host has disturbed only the new code's runs that much, so this does not show what 0.6.0 would have done.

### With equal losses

So we took the cores ourselves: a real-time process on each of the nodes' 16 cores used 35% of it during the fourth to sixth kills. 1b0148668 has the script, and also [refuses in time](bugs/a-starved-gateway-seldom-refused.md).
Each run had a new cluster with **only three minutes stored,** which leaves more cores spare. The machine's host took at most 12 core-seconds, and no answer was wrong.

| | 0.6.0 | | | New | | |
|---|---|---|---|---|---|---|
| Run | 1 | 3 | 5 | 2 | 4 | 6 |
| Busy cores before the faults | 6.9 | 6.8 | 7.6 | 6.2 | 6.0 | 6.5 |
| Blind at the worst kill, s | 22.2 | 18.5 | 11.8 | 8.3 | 8.9 | 6.7 |
| Calm after the last | Over 25 | 18 | Over 25 | 13 | 19 | Over 25 |
| Tries that timed out | 8,389 | 1,383 | 5,039 | 845 | 1,054 | 658 |

**We found no regression:** the new code bears the same loss better. We did not time the two under equal losses with an hour stored, so the collapse of run 6 above is not shown to be cured.

## The last runs in turn with 0.6.0

These came after [the limit on narrow scans](the-order-of-a-recovery.md#blackouts) was dropped, and a new gateway's wait was capped at 10 s. 9b3b97e4e, which is 8bb945d51 with `bin/time-recovery`, took turns with 0.6.0 on the same kind of machine. Later changes were timed [only with a short history](#after-the-fixes-to-admission).
Of 1,516,361 answers none was wrong. No request was unanswered after 120 s, and no failover was false. The figures before the faults are for 15 s.

| | 0.6.0 | | | New | | |
|---|---|---|---|---|---|---|
| Run | 1 | 3 | 5 | 2 | 4 | 6 |
| Minutes stored | 61 | 76 | 91 | 60 | 75 | 90 |
| The cores waited for their host, s | 2 | **412** | **87** | 5 | 2 | 15 |
| Busy cores before the faults | 10.6 | 9.1 | 10.1 | 9.0 | 8.6 | 9.1 |
| Memory, GB | 34.7 | 37.5 | 37.7 | 35.6 | 36.3 | 37.9 |
| Write p99, ms | 80 | 66 | 381 | 69 | 62 | 61 |
| A turbine's query, p99 | 50 | 38 | 41 | 36 | 32 | 34 |
| The largest tenant's | 102 | 110 | 79 | 56 | 105 | 48 |
| A schema change's | 168 | 120 | 442 | 66 | 91 | 104 |
| Calm after the load began, s | 55.5 | 20.0 | 27.2 | 32.7 | 14.3 | 17.7 |
| Blackout: blind | 42.0 | 33.3 | 42.0 | 36.3 | 23.8 | 29.4 |
| Caught up | 46.9 | 35.4 | 44.0 | 38.4 | 30.4 | 37.2 |
| Calm | Over 60 | 36.4 | Over 60 | 52.4 | 32.4 | 42.2 |
| Core-seconds stolen in its first minute | 0 | 0 | 14 | 0 | 0 | 1 |
| Restarts: blind | 11.3 | 76.8 | 90.8 | 9.7 | 8.5 | 12.3 |
| Calm after the last | Over 60 | Over 60 | Over 60 | 46.2 | Over 60 | 53.2 |
| Core-seconds stolen during the kills | 0 | **214** | **37** | 0 | 0 | 2 |
| Queries given up, in thousands | 34 | 56 | 61 | 25 | 19 | 31 |

| Run | Blind at each kill, s |
|---|---|
| 1, 0.6.0 | 4.2, 5.5, 6.7, 7.8, 4.7, 5.9, 8.6, 11.3 |
| 3, 0.6.0 | 4.1, 5.2, 9.7, 76.8, 72.9, 57.9, 49.3, 38.4 |
| 5, 0.6.0 | 7.0, 9.0, 90.8, 65.0, 59.6, 47.0, 36.5, 24.2 |
| 2, new | 4.1, 4.2, 4.5, 3.1, 4.8, 7.0, 8.4, 9.7 |
| 4, new | 2.9, 5.3, 4.5, 4.3, 4.4, 5.5, 5.1, 8.5 |
| 6, new | 3.4, 2.8, 10.5, 6.0, 6.3, 8.3, 9.1, 12.3 |

**A blackout is shorter:** the median fell from 42.0 to 29.4 s, and each run beat the one of 0.6.0 that had as much stored. The ranges overlap, though. **Every target for recovery time is still missed** by the worst run.

**No gain in restarts is shown.** This time the machine's host disturbed only 0.6.0, which collapsed as the new code had before. Its one quiet run lies within the new code's range. And runs 1 and 5 began their restarts before calm had come.

### After the fixes to admission

**Question.** What did the 61 commits after 8bb945d51 cost? Four changed a gateway's admission or every node's fair queue: 1fad82e77, 86b82cbba, 2b71d0359 and 27dfd3ff6.

**Method.** 545990872, which is a097bfbac with a shorter `bin/time-recovery`, took turns with 0.6.0 (deac80b1e) on the same kind of machine. **Only 7 to 20 minutes were stored,** so these figures do not compare with those above.
Each version kept its own cluster, both on one disk. A run started the nodes on cores 0 to 15, loaded the minutes that they had missed, and went on with the new generator:

```sh
taskset -c 16-31 tallow bench fleet --cluster DIR --build TALLOW --resume RESULT --seed 72 --connections 64 --pin 0-15 \
    --peak --warm-up 45 --duration 30 --calm-limit 60 --fault-gap 3 --fault blackout
```

The first two runs warmed up for 60 s. All six passed. Of 713,064 answers none was wrong. No request was unanswered after 120 s, and no failover was false. The cores waited for their host for at most 3.2 s in a run.

| | 0.6.0 | | | New | | |
|---|---|---|---|---|---|---|
| Run | 1 | 3 | 5 | 2 | 4 | 6 |
| Minutes stored | 7 | 13 | 19 | 9 | 15 | 20 |
| The load begins: calm after, s | 15.4 | 22.6 | 14.3 | 20.3 | 19.1 | 20.4 |
| Tries refused with 503 in the warm-up | 663 | 845 | 726 | **4,656** | **5,510** | **5,474** |
| Tries without a reply | 2,293 | 3,539 | 2,672 | 2,485 | 2,617 | 3,016 |
| Queries given up | 1,617 | 2,520 | 1,903 | **3,258** | **3,670** | **3,909** |
| The steady 30 s: busy cores | 8.85 | 8.46 | 8.63 | 7.67 | 8.29 | 6.91 |
| Of those, gateways | 1.87 | 1.89 | 1.93 | 1.81 | 1.89 | 1.82 |
| Storage nodes | 4.46 | 3.85 | 3.96 | 3.35 | 3.71 | 3.28 |
| Memory, GB | 27.8 | 31.2 | 31.6 | 28.7 | 29.3 | 31.3 |
| Disk, GB | 14.1 | 26.3 | 38.0 | 17.4 | 28.9 | 13.2 |
| Write, p50 and p99 in ms | 6.5, 86 | 6.1, 65 | 6.8, 64 | 5.6, 59 | 6.0, 63 | 5.9, **397** |
| A turbine's query | 3.1, 38 | 3.2, 27 | 3.3, 24 | 2.8, 26 | 3.1, 26 | 3.0, 24 |
| A farm's | 3.3, 36 | 3.2, 26 | 3.3, 23 | 2.8, 23 | 3.1, 28 | 3.0, 23 |
| The largest tenant's | 29, 99 | 13, 74 | 13, 44 | 11, 52 | 13, 47 | 13, 52 |
| Another tenant's | 13, 80 | 8.3, 67 | 8.8, 53 | 6.9, 48 | 7.6, 59 | 7.4, 45 |
| A schema change | 34, 125 | 36, 100 | 38, 85 | 29, 94 | 33, 85 | 31, **582** |
| Tries refused, and queries given up | 0 | 0 | 0 | 0 | 0 | 0 |
| Calm seconds, % | 97 | 100 | 100 | 100 | 100 | **87** |
| Blackout: blind, s | 30.9 | 31.9 | 33.6 | 21.4 | 21.7 | 20.9 |
| Caught up | 32.4 | 34.1 | 33.9 | 26.5 | 27.7 | 24.2 |
| Calm | 33.4 | 36.1 | 34.9 | 26.5 | 28.7 | 26.2 |
| Tries refused | 4,119 | 4,122 | 4,875 | **11,894** | **12,615** | **12,073** |
| Tries without a reply, in thousands | 138 | 152 | 142 | 132 | 143 | 128 |
| Queries given up | 16,153 | 17,425 | 16,903 | 13,118 | 14,212 | 12,946 |

**The steady load shows no cost in cores, refusals or queries' latency, and a blackout is still shorter:** the median fell from 31.9 to 21.4 s. Calm after it still misses its 25 s.

**Cold nodes refuse more than 0.6.0's.** When the load begins they refuse about seven times as many tries, and about twice as many queries are given up. After a blackout they refuse three times as many, though fewer queries are given up.
[Refusing in time](bugs/a-starved-gateway-seldom-refused.md) is a likely cause, and is older than the four commits. These runs cannot tell, since they compare whole versions, and the earlier runs' refusals were not noted.

**Run 6 had the worst p99 for writes and schema changes.** The disk's free space fell to 5 GB in it, against at least 15 in the others, and its cluster shrank from 30 to 13 GB. That may explain the p99 and its few busy cores. We did not confirm it.

**Not timed:** restarts, each commit alone, and anything after a097bfbac. That includes b20c789a6, which [reverts 2b71d0359 and 27dfd3ff6](bugs/many-tenants-stalled-a-writer.md).

## What stands in the way

- **A blackout.** Starting and opening fill the cores for 16 s on the rig, before any client is served. A storage node's compiler alone then has had 0.6 of the 1.7 s that it needs. Images avoid that, and we know no other way with a JVM for each node.
- **Restarts.** One restart takes nearly all that 12 s leave, so any loss of cores tips the cluster into an overload that lasts until the restarts end. Regions still pile up, and heirs are used up by the seventh kill.
- **Calm** comes late because regions return, heirs fill and new nodes compile for a minute, where a usual second's p99 is already 50 to 90 ms. We did not work on that.
- **Left to try:** the first leader begins 4.5 s after the coordinators listen, and up to two cores idle meanwhile. Storage nodes do not yet load their regions while they wait for orders.

## A killed host on 32 cores

One run of 4ece94775 on the Intel rig had eight kills, each amid 40 schema changes. **It was not in turn with 0.6.0, nor on a quiet machine:** tests ran beside it, the disk was 87% full, and it began 90 s after a load of 25 minutes' rows, with 12.7 cores busy.

| Kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Regions on the host | 837 | 863 | 885 | 964 | 1,065 | 1,132 | 1,312 | 1,301 |
| A probe alone, s | 0.19 | 0.09 | 0.10 | 0.57 | 0.48 | 0.67 | 0.42 | 0.23 |
| Blind, s | 0.88 | 0.58 | 0.80 | 1.90 | 2.38 | 1.88 | 3.03 | 2.29 |

**The target of 1 s is missed.** From the fourth kill on, the cluster had not come to rest in between, as the probes show. A failover now ends 0.2 to 0.7 s after the kill, and its own steps took under 40 ms of that, in the one of each kill that we read. The rest is probably the time until the killed processes' sockets close.
We do not know whether the later kills are worse than 0.6.0's. One suspect is the new [limit on narrow scans](the-order-of-a-recovery.md#blackouts), which serves the newest first just after a takeover.

## Warm images

These are runs of 4ff29b946 on a 32-core AMD EPYC machine that ran nothing else, in turn, with 61 to 93 minutes stored. No answer was wrong. A third run with images was cut off before its faults.

| Seconds | Default | | | Images | |
|---|---|---|---|---|---|
| The cores waited for their host, in the whole run | 1 | 57 | 607 | 3 | 1,955 |
| Blackout: blind | 45.6 | 33.8 | 50.5 | 19.0 | 21.8 |
| Calm | Over 60 | 39.3 | Over 60 | 30.6 | 26.9 |
| Restarts: blind | 7.8 | 9.5 | 115 | 6.6 | 98 |
| Calm after the last | 50.3 | 49.8 | Over 60 | 18.3 | Over 64 |

So images halve a blackout. They were not timed with the later changes.
