# The full load on sixteen cores

**Problem.** [Cheaper starts](the-cost-of-a-restart.md) and [open heirs](taking-over.md) had been timed only on small rigs. At full size, hosts that restart 12 s apart are still blind for twice the target, and the cluster does not become calm.
This entry has the account of that. It found one small gain, and four things that did not help.

Every run had a quiet machine of 32 cores, with the nodes on 16 and the generator on the others. All but the last comparison had an hour stored. The comparisons with 0.5.1 and the run with the optimizing compiler had no wrong answer. Our summaries of the other runs left that count out.

```sh
taskset -c 0-15 tallow cluster up --dir c --storage 80 --disk 8 --gateways 8 --hosts 8
taskset -c 16-31 tallow bench fleet --cluster c --pin 0-15 --seed 72 --connections 64 \
    --resume last.json --out next.json --peak --timeline --warm-up 100 --fault restarts
```

The hour was loaded beforehand without queries, and each run started the cluster again. So a first run began with no totals by minute and no primers.

## Against 0.5.1

Three runs each, in turn, with a limit of 45 s for calm. The third run of a9cc48f9 printed nothing in 520 s, and 0.5.1's third ran out of time.

| Restarts | 0.5.1 | a9cc48f9 |
|---|---|---|
| Longest wait, s | 120, 166 | 33, 72 |
| Blind, s | No figure | 12.1, 33.2 |
| Caught up after, s | Not within 118 | 12.7, 11.5 |
| Calm | Never | Never |
| Launchers, core-s | 185, 204 | 21, 23 |
| False failovers | 10, 10 | 0, 0 |
| Busy cores beforehand | 10.7, 12.8, 14.6 | 10.9, 9.1 |
| Write p99 45 s after the start, ms | 233 to 356 | 187 to 197 |
| Disk; memory, GB | 39 to 40; 33 to 36 | 32 to 36; 34 to 35 |

The silent run did not come back in nine later ones, and **its cause is not known**. We suspect the disk: such a machine had 80 to 100 GB for both clusters, and one cluster alone later grew to 82 GB.

## The steady load

Two runs with `perf`, from 100 and 130 s after the start, each took 9.2 cores. Write p99 was 81 and 102 ms, and a small query's 48 to 56. Our reading of the nodes' metrics fell into that stretch, and probably raised the tails.

| Cores, in the first | Running | Waiting for a core | Wake-ups a second |
|---|---|---|---|
| Storage loops | 3.23 | 6.22 | 11,500 |
| Their workers: half flushes and compactions, half scans | 0.89 | 0.64 | 1,400 |
| Gateways' loops and workers | 2.14 | 0.94 | 4,400 |
| Disk nodes | 1.72 | 1.76 | 16,200 |
| Voters | 0.51 | | |
| Storage nodes' collectors; compilers | 0.20; 0.13 | | |

- The profile is flat. A storage loop takes 0.28 ms for each wake-up, and only a fifth of all time is the kernel's. Stolen time was 0, and syncs took 0.9 ms.
- **The clock's tick decides whether a second is calm.** In its first 50 ms the nodes use 15 cores, and 9 otherwise. A usual second's p99 is 55 to 70 ms, so little other work fits under the limit of 100.
- **A storage loop waits twice as long as it runs, with six cores idle,** since requests come in bursts. The budget for background work takes a ratio of 1 for the peak, so here it always rests as if past it.
- The first 35 to 55 s after a start are an overload, against 20 s once totals are stored. Storage nodes then take 10 to 12 cores.

## Restarts

Those two runs were blind for 12.6 and 10.3 s, and not calm within 30 and 25 s. One killed host alone was blind for 3.4 s, and calm after 16.7.

| Kill, in the second run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Regions on the host | 736 | 871 | 1,001 | 1,206 | 1,393 | 1,527 | 1,489 | 1,648 |
| Open on their heirs | 578 | 483 | 412 | 357 | 255 | 175 | 44 | 5 |
| The last one opened after, s | 3.6 | 3.5 | 3.2 | 3.8 | 4.2 | 5.2 | 4.7 | 6.4 |
| Other openings until the next kill, mostly returns | 18 | 166 | 148 | 76 | 43 | 32 | 58 | 18 |

So **regions pile up on the hosts that have yet to restart, and heirs are used up faster than they are filled.** Both wait for spare cores, and there are none: a restart costs about 68 core-seconds, where 12 s leave 82 at full use.

| Extra core-seconds for a host, in the first run | |
|---|---|
| Compilers | 19 |
| Storage workers. Inherited rows pass half of the limit, so flushes start at once. | 10 |
| Disk nodes, mostly reading logs and pages | 10 |
| Storage loops | 9 |
| New JVMs' main threads | 5 |
| Collectors; voters | 4; 3 |

After the last restart the nodes still take 13.8 cores for over 20 s, with a p99 of 100 to 300 ms.

## Memory and pace for heirs

An heir holds as many rows as an owner. A node's own took 40 MB of its limit of 108, and both together were allowed 81. In one cluster, four groups of 20 storage nodes got different settings.

| | As it was | **The whole limit** | A quicker pace | Both |
|---|---|---|---|---|
| Regions open on their heir, in calm | 85% | 91% | 75% | 96% |
| Those that lacked nothing | 35% | 52% | 32% | 62% |
| The first kill: from the heir; afresh | 141; 25 | 194; 15 | 156; 58 | 167; 4 |
| The second | 120; 98 | 137; 86 | 129; 60 | 181; 35 |
| The fourth | 91; 189 | 100; 155 | 105; 161 | 98; 231 |
| Processor seconds in calm | 9.2 | 8.8 | 10.5 | 9.9 |

The whole limit was kept. It takes about 13 MB more on each node. **Its effect on blind time was not measured,** and it is gone by the third kill.
The quicker pace had a floor of 12% in place of 2%, and a quarter of the rest. With both on all nodes, a second run on that cluster was blind for 51 s, so it was not kept. These runs also had an early form of moves in groups.

## Tried, and not kept

These four runs followed one another on one cluster, and **are not a fair comparison.** We read every storage node's metrics each 2 s, which costs cold nodes much, and the disk was 92 to 97% full, which forces flushes. They show only that none is a cure.

| | Blind, s |
|---|---|
| Workers, compilers and marking eight steps nicer, and inherited rows flushed over 30 s | 52 |
| Neither | 23 |
| Both, with heaps of 1,000 MB in place of 535 | 15 |
| Both, with heirs held to 1.25 times the average, and the optimizing compiler on gateways | 67, and five false failovers |

We had expected the later flushes to help, since a profile shows a burst of them in the 3 s after each kill. But rows that stay take the heirs' room, and lengthen the next replay.
In the run with neither, forced flushes had left only 10 MB on each node. Its first three kills then found 86 to 94% of the regions open, and ended within 1.2 s. So short tails and open heirs do make a failover quick, even on these cores.

Without faults, one run with the optimizing compiler on gateways and disk nodes had gateways at 1.8 cores against 2.2, and disk nodes unchanged. Write p99 was 57 ms against 81, and a small query's 28 against 55.
It was that cluster's second run, so it had stored totals, and a later run's tails were no better. Each restart would pay about 6 core-seconds for it.

## With 15 minutes stored

Two clusters with an hour each nearly fill such a machine's disk, so each of these runs loaded a new cluster with `--stored 900`. **That is easier than the targets' hour.** The builds took turns, and 0.6.0 was 9c13665d with the heirs' whole limit.
The options were `--warm-up 50 --duration 25 --calm-limit 50 --fault-gap 1 --fault crash:host,blackout,restarts`. No answer was wrong, and no failover false.

| Three runs each | 0.5.1 | 0.6.0 | Target |
|---|---|---|---|
| Busy cores | 9.5, 7.6, 7.6 | 7.6, 7.4, 7.6 | 6.5 |
| The median second's p99, ms | 81, 51, 54 | 49, 52, 57 | |
| Write p99, ms | 110, 66, 64 | 84, 122, 77 | |
| A turbine's query, p99, ms | 75, 40, 37 | 67, 63, 71 | |
| The largest tenant's, p99, ms | 119, 105, 46 | 241, 117, 111 | |
| Memory, GB | 28.5, 28.0, 28.1 | 28.8, 28.5, 29.0 | |
| Disk, GB | 27, 27, 29 | 20, 25, 29 | |
| A host is killed: blind, s | 6.9, 4.0, 3.7 | 2.6, 1.7, 2.3 | 2 |
| Calm after, s | 15.8, 11.1, 6.7 | 5.4, 6.3, 5.2 | 5 |
| A blackout: blind, s | 43, 31, 31 | 29, 26, 30 | 18 |
| Calm after, s | Over 50, 42, 36 | 33, 29, 40 | 25 |
| Restarts: blind, s | Skipped, 11.7, 11.3 | 6.5, 6.7, 8.8 | 5 |
| Calm after, s | Skipped, 45, 24 | 29, 27, 23 | 5 |
| Their launchers, core-s | Skipped, 180, 179 | 21, 20, 21 | |

In 0.5.1's first run the cores waited 157 s for their host, against 3 to 14 in the others, so compare with its other two. Calm was watched for only 3 s.

So a kill and restarts are blind for about 40% less, and the steady cost has not changed. **The steady percentiles are worse than 0.5.1's,** although a usual second is the same.
By their counts they also cover the round of probes before the first fault. That round may disturb 0.6.0 more, which we did not check.

## What is left

- Logs grew with each run of restarts that we ended before calm: from 19 GB to 28 and 36. We did not find out whether they shrink again.
- The largest row is that eighty JVMs each compile and run their own copy of the code. Only fewer JVMs or [warm images](../docs/guides/warm-starts.md) can cut it.
- The targets of 6.5 cores and of twice the load are **missed**, as are those for restarts and for a killed host.
