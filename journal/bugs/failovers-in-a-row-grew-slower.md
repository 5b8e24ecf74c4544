# Failovers in a row grew ever slower on busy cores

**Found by** `tallow bench fleet --peak --fault restarts`. With cores two thirds busy and hosts killed 12 s apart, requests waited for 149 s.

We ran a fifth of that load, with an hour stored, on six hosts and five cores of a crowded machine, and timed each step of each replay.

| Seconds after the first kill | Pages of log for a region | Seconds waiting for them | Seconds applying them |
|---|---|---|---|
| 10 to 20 | 10 | 1.7 | 0.06 |
| 50 to 60 | 24 | 12.7 | 0.14 |
| 110 to 120 | 38 | 38.7 | 0.20 |

| Cause | Fix | Test |
|---|---|---|
| Each fault adds segments to a region's tail, and a replay read them one after another. The node's four calls each carried only a quarter of the reads for one set of disks. | `LogPages` reads several segments at once, and a call takes a whole queue while others wait | `FaultsInARowTest`: 1.8 s, where it took 3.6 to 4.5 |
| A read was sent to another replica after at most 0.4 s, so slow disk nodes got every read three or four times | The next replica is asked only once its own reads would be late | `HedgedReadsTest` |
| A wide query that lacked one region made all other nodes scan, at each retry. Nodes answered twice their usual scans, while half the usual queries succeeded. | `DoubtedRegions` are asked first | `ReadDeliveryTest` |

**What it gained is not settled.** The machine's load average moved between 30 and 150, and each figure is one run. The full-size command has not been repeated.

| Build | Caught up after the last kill, s |
|---|---|
| Before | 37 and 40, and 68 at the highest load |
| With the last two fixes | 54, at a load of about 110 |
| With all three | 37, at a load of about 110 |

Restarts took 7 to 19 s there, so two hosts were often away at once, and failovers waited up to 9 s for a third voter. Some tenant was blind for over 70 s in every run.

**A wrong guess.** We expected scans that share a core to run past their clients' patience together. But cancelled scans took a third of the scans' time at worst. A limit of four scans at once, while clients give up, gained nothing in 24 simulated runs.
