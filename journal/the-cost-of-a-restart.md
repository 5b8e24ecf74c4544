# The cost of a restart

**Problem.** When hosts crashed in turn, 12 s apart, on cores that were 60% busy, regions were blind for over a minute. Three rounds of pacing had not cured that.
A prototype's account showed why: at three eighths of the reference load on six cores, 12 s leave 29 core-seconds, and one host's restart took 44.

| A prototype's single runs | Core-seconds for a host | Without it, blind for |
|---|---|---|
| Launchers, one JVM for each `tallow cluster restart` | 11 | 24 s, against 75 |
| New processes, until they are warm | 22 | 8 s, against 63 |
| The failover, and the regions' return | 11 | |

This entry is about the first two rows, and about where regions go meanwhile.

## The rig

```sh
taskset -c 0-5 tallow cluster up --dir c --storage 30 --disk 6 --gateways 3 --hosts 6 --memory 20g
taskset -c 6-8 tallow bench fleet --cluster c --pin 0-5 --scale 0.375 --seed 72 --stored 240 --warm-up 40 --peak --fault restarts
```

The nodes had those six cores to themselves, but the rest of the machine was full. **Each row is one run,** and B and C, which differ little, show the noise. A script added up each thread's time from `/proc`. No answer was wrong.

| Run | | Blind, s | Calm after the last, s | Launchers for a host, core-s |
|---|---|---|---|---|
| A | Before, with 10 minutes stored | 88.5 | Not within 50 | 13.8 |
| B | Restarts share a JVM, and start in the order of need | 21.5 | Not within 25 | 2.2 |
| C | The same, with a lighter launcher and some other changes | 9.4 | Not within 25 | 1.8 |
| D0 | Before, with 8 hosts and 32 storage nodes, which is easier | 13.1 | Not within 25 | 10.1 |
| D | That layout, with all of this entry and with open heirs | 6.9 | 18.4 | 1.6 |

A had more stored than B, so only D0 and D compare fairly. The targets are 5 s and 5 s, so **both are still missed on this rig.** It has 4.0 to 4.9 spare core-seconds for each restarted process, where the full size should have about 5.3.
A blackout in C's build was blind for 38.5 s and calm after 47.9. Its cores were full from its third second on, and in its first 30 s main threads and compilers took 69 of 169 core-seconds. Nothing here addresses that.

| Core-seconds for a host in run D, beyond the steady load | Main thread | Quick compiler | Loops | Others | All |
|---|---|---|---|---|---|
| Storage nodes, 4 a host | 1.4 | 5.6 | 5.5 | 3.2 | 15.7 |
| Disk nodes | 0.3 | 0.9 | 1.4 | 0.7 | 3.3 |
| Gateways, which served less | 0.1 | 0.6 | -1.1 | 0.5 | 0.1 |
| Voters | 0.2 | 1.1 | 2.5 | 1.1 | 4.9 |
| Launchers | | | | | 1.6 |

## Commands

A restart's JVM took 1.7 s, and `tallow --version` alone took 0.5.

| Option | Verdict |
|---|---|
| Restart in the shell, from a recorded command | It would repeat the locks, the record and the checks of releases in a second language. Not built. |
| A process that stays, and takes requests | Nodes would inherit its cores, limits and variables instead of the command's, and someone must end it. Not built. |
| A lean JVM for each, without picocli and Jackson | We guessed 0.3 s each, or 4 s for a host of the reference cluster. Separate commands could not order their starts either. Not built. |
| **Commands that come together share one JVM** | Chosen. They queue in a file, as in a group commit. Seven took 2.0 s in all. A lone restart gains nothing. |

Half of that JVM's time went to compiling what the cache's rehearsal had compiled. Without that replay, `cluster status` took 0.80 to 1.12 s, against 1.19 to 1.23.

## The order of a host's return

Voters and disk nodes start at once. Storage nodes and gateways start as cores fall idle, by `/proc/stat`, which also costs less than asking each node whether it is ready.
At first they could fill the cores, and were forced after 0.75 s. Two single crashes were then calm after 7.9 and 13.3 s. They now leave 15% idle, and are forced only after 3 s. In run D the first crash was calm after 3 s, but that build also had open heirs. The pace was not timed alone.

With `--own-cores`, four hosts had two cores and eight storage nodes each, and were 37% busy. That pace brought a host's gateway back only after 13 to 14 s, into the next failure. Such a host now starts all the rest at its first turn, and takes 9.5 to 10.5 s.
Service was no better for it in single runs, of which the second had about 12% slower cores.

| Own cores, s | Restarts: blind; calm after | Blackout: blind; calm after |
|---|---|---|
| One at a time | 11.4; 32.4 | 21.9; 24.0 |
| Together | 13.6; 27.0 | 26.4; 30.5 |

## A node's start

A storage node takes 0.8 s to listen, and about 2.5 s more than a warm one in its first 20 s: 0.4 on its main thread, 1.1 in the quick compiler, and 1.0 in running code for the first time. It compiles 5,000 methods, and no package has a fifth of that code.

For flags, four like clusters ran side by side. Their storage nodes were restarted together four times, each with other flags in turn. Equal nodes differed by about 4%.

| Tried, and not kept | Change in the first 15 to 20 s |
|---|---|
| A cache that is trained with the quick compiler alone | +8% |
| Counters that are looked at four times as often, so that methods compile sooner | +9% |
| No stored profiles, and reflection without method handles | +3% |
| No delay for methods that the training never compiled | -1% |
| Compiling all trained methods at the start | +37%. The loop gained nothing, so its cost is in linking and not in interpreting. |
| Less inlining | -6%: a quarter less compiling, and a loop that is 6% slower for good |
| Higher thresholds for packages that only a start uses | -7% until it listens, and lost in the noise under load |
| picocli without its searches for Groovy and `java.sql` | Nothing. Another search then opens the same hundred jars. |

We had expected 0.75 s from arguments, native libraries, logging and lambdas. The profile gives them 0.16, 0.05, 0.03 and, with G1, 0.03. Generating classes for annotations, records and switches is another 0.1 s, and a sixth of the compiling. Rewriting those at build time might save 5%, and was not built.

| Kept | Saving |
|---|---|
| A key store that derives no key | 0.25 s for each process with TLS, by the prototype |
| Only the quick compiler on a one-core disk node | 1.3 s of a host's 15.2, by the prototype |
| Under ZGC, an archive of listed classes in place of a recorded cache, which held no lambdas | 1.16 s until it listens, against 1.29 (four starts each). It generates 3 lambdas by then, against 345. |
| No metrics in Ratis | Not timed, and small. We had expected to save the 0.1 s in which a voter starts JMX, but Ratis also registers its server there. |

With G1 that kind of archive was slower than the recorded cache: 0.89 s against 0.76.

**So the second row has hardly shrunk.** What remains is that every JVM compiles and links the same code, and only stored machine code or fewer JVMs can save that.

## Compiling late

The optimizing compiler once saved 12 to 30% of all cores, so we meant to let it work in spare time. First we timed what it gives a storage node with 1.6 times its share of the reference load, and a gateway with a sixth of its share. Four like clusters ran side by side, once, with cores to spare.

| Processor seconds, without the compilers | Second minute | Fourth minute | The optimizing compiler, in four minutes |
|---|---|---|---|
| Storage node, quick compiler alone (two nodes) | 3.05, 2.94 | 2.78, 2.48 | |
| Both compilers; with `Tier3DelayOn=0` | 3.34; 3.47 | 2.71; 2.70 | 5.0; 4.7 |
| Gateway, quick compiler alone | 3.22, 3.25 | 2.98, 3.08 | |
| Both compilers; with `Tier3DelayOn=0` | 3.43; 3.58 | 2.95; 2.94 | 3.6; 3.8 |

At such rates much code stays in its slow, profiling form for minutes, so there was nothing to gain in that time, and it was not built. A longer run, or a gateway with its whole share, may differ.

## A gateway's first clients

Each return of a gateway ended the calm. It took clients 4 s after its start, and its first statements then took up to 2.4 s on cores that were 87% busy.
It now spends that wait on a drill. Drills were [removed once](chores-and-the-door-after-an-outage.md), because they delayed a blackout. This one runs only while the leader keeps clients away, and so never after one.

| The worst second's p99 as half of the clients come back, ms, on cores that were a third busy | Three restarts |
|---|---|
| Without the drill | 169, 179, 627 |
| With it | 219, 40, 109. The first fell in a stretch that had 114 before the gateway came back. |

In run D, the one gateway that returned between two failovers had a p99 of 167 ms at most. The others returned during one, and the drill of one got only 18 queries in. Writes are only encoded, so their delivery stays cold.

## Where regions go

The plan was that a cold node gets no regions while warm ones have room. We tried its parts in `PeakTest`'s rolling restart, changed to 65% of the cores and 12 s apart, before heirs kept regions open.

| Medians of 9 to 15 seeds each, s | Shared cores: longest wait; calm after | Own cores: longest wait; calm after |
|---|---|---|
| As it was | 5.7; 8 | 40.5; 25 |
| No returns to a host for 30 s after its restart | 6.7; 21 | 36.7; 34 |
| The same, only while cores are tight | 5.8; 10 | 35.5; 26 |
| No clients for its gateway for as long, while cores are tight | 5.7; 9 | 36.6; 25 |
| A failover gives an heir all its regions | 5.8; 11 | 20.1; 25 |
| **Up to twice the average, and none straight to a cold home** | 5.8; 10 | 20.3; 23 |
| Other seeds: as it was | 5.9; 8.5 | 27.7; 22.5 |
| Only none to a cold home | 5.7; 10 | 28.8; 22.5 |
| **Both** | 5.8; 10 | 17.0; 23 |

So the plan was right for failovers, and wrong for returns. Regions that come back a few at a time are what warms a node before the next failure needs it.
Keeping regions from a cold home gained nothing by itself there, and stays because a real heir now has them open. The old bound passed over every heir above the average as soon as one node was empty. The new one costs 1.5 to 2 s of calm on shared cores, and was chosen since blind time matters more.
