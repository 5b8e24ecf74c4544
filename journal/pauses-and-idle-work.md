# Pauses, early flushes and idle work

All figures are single runs on a machine whose load average was 40 to 230 on 32 cores. Processor times are thousandths of a core. Pauses are elapsed times, and so include waits for a core.

## Pauses of small storage nodes

With a few minutes stored, collections took 4% of a storage node, and we had dismissed them. With an hour stored they took 11%, and a node stood still for over 0.5% of the time.
A heap that is kept close to its live data starts a marking cycle about every 45 s. We first blamed the scanning of cards, since that frame led the profile. Below it, nearly all
was the copying of survivors, each up to three times. Most of the rest was the search for classes and code to unload.

Two storage nodes at scale 0.025 held an hour, and each variant ran for 140 s, one after the other.

| | Pauses in all, ms | Median, ms | Collector's thread | Memory of both, GB |
|---|---|---|---|---|
| Before | 1,738 | 10 | 6 | 0.86 |
| No periodic trim of a heap that keeps its size, two runs | 1,924; 2,279 | 15; 9 | 5; 10 | 0.90; 1.07 |
| **Also promotion at once, and no unloading** | 698 | 6 | 2 | 0.95 |
| Also a young generation of 24 MB, not 70 | 774 | 6 | 3 | 0.92 |
| Also 22% kept free, not 15% | 1,089 | 6 | 5 | 0.97 |

Trimming less gained nothing under load, where the collector starts its own cycles. It is kept for idle nodes. We feared that promotion at once would hurt a node under a backlog.
Loading an hour side by side took 74 s with it and 77 s without, and paused for 3.6 s against 5.7.

## The optimizing compiler for only some methods

The JVM cannot give one method the quick compiler alone and another both. A method that is excluded is first compiled with profiling, and then again without.
Five clusters with two storage nodes each ran side by side, and were measured in their third and fourth minutes.

| | Loops and workers | Compilers |
|---|---|---|
| **The quick compiler alone** | 77 | 2 or less |
| Both | 85 | 16 |
| Both, only for `engine` and `model` | 84 | 13 |
| Both, at thresholds about 60 times as high | 110 | 7 |
| The same with little profiling | 89 | 5 |

The choice stays as it was. A run of hours might favour the second row, and was not made.

## Idle work

A wake-up costs 60 to 200 µs here, whatever it is for. Periodic tasks now run on multiples of 100 ms of the host's monotonic clock, so those of one node share a wake-up,
and those of different nodes find the kernel's code in the caches. A thread that looked for a moved leader became such a task.

The cluster had 80 storage nodes, 8 disk nodes, 8 gateways and 6,000 empty regions, on twelve cores. The later build also has the cheaper transport.

| In its second minute | Before | After |
|---|---|---|
| Storage loops | 550 | 353 |
| Their wake-ups a second | 2,575 | 1,835 |
| Storage nodes' pulses and pollers | 130 | 63 |
| Collectors, all roles, mostly for the first trim | 300 | 310 |
| All | 1,590 | 1,170 |

In its fourth minute, between two trims, such a cluster took 695: storage nodes 366, voters 224, disk nodes 62 and gateways 43. The earlier build was not measured that late.

The shared ticks alone took eight idle storage nodes from 76 to 61, side by side. Probes, the pulse and the idle log's checks were left at their rates, since those decide how soon a fault is found.

## Early flushes

Once a node's log passed 64 MB, all its regions flushed up to twelve times as often, so a backlog on one table cost small objects in all the others. That one rule served two ends, which are now apart.

| End | Rule | At the earliest |
|---|---|---|
| A short replay | The longest tails flush until the rest add up to 48 MB | After a twelfth of the flush age |
| Little disk space | A region flushes if it keeps about 72 MB of log from being trimmed | After a quarter |

A first version allowed 256 MB of log, which four replicas of 80 logs would turn into 80 GB. `EarlyFlushTest` shows which regions flush. The gain in processor time was not measured.

## Late flushes

On 16 full cores, the logs of the reference load grew until they filled the disk. Reading the code gave two causes. A full host flushed in one round of four, which is barely the
steady rate. And the turns went to the longest tails, so small regions waited longest, while one region keeps its whole log and one log keeps a disk's journal files.
Turns now go to the region that has waited longest, and one that is past 1.2 flush ages does not wait for spare time. That run was not repeated.
