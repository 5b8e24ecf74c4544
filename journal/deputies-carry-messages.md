# Deputies carry the frequent messages

## The problem

With stand-ins for 1,000 hosts and TLS, the leader's link carried 26,200 packets and 56 Mbit a second in calm, and 58,600 and 120 under 3,750 schema changes a minute. Behind a narrow link that ended in a storm.
A prototype's count of calls a second, without TLS: 5,500 to owners of changing tables, 5,000 probes, 950 polls of the catalog, 920 flushes and trims, 525 fetches of duties and 510 version checks.
This entry covers all but the probes.

## The rule

A deputy is a part of the network. It may lose, delay or repeat a message, which every safety rule already allows for. Two things go beyond that, and the random runs check both:

- It lets equal requests share an answer, but only in a call that has yet to leave (S6).
- It sums up owners' confirmations (S7). It names every owner that did not confirm all, and the leader calls those itself.

## What each gains

```sh
tallow bench coordinator --tls --storage-per-host 2 --fields 100 --seconds 20
```

A patched build switched one saving off at a time, in a single run on a busy machine, with 8 s for each figure. Deputies watched throughout, and carried every round. Tenants were still scattered. Figures are the leader's packets and Mbit a second, both ways.

| Switched off | Calm | With changes |
|---|---|---|
| Nothing | 2,650 to 3,010; 8.6 to 11.1 | 5,850; 23.9 |
| Gathering flushes, trims and duties | 8,620; 12.3 | 13,700; 36 (1) |
| Editions of logs' segments | 2,590; 26.5 | Not run |
| Editions of regions' placements | 2,720; 9.1 | Not run |
| The balancer's survey | 4,810; 12.1 (2) | Not run |
| The feed | 4,660; 10.8 | 14,600; 68 (2) |
| Spreading marks | | 21,500; 44.5 |
| Gathering version checks | | 6,100; 24.1 |

1. From a run before the survey and the editions of placements, which had 6,060 and 27.3 with nothing off.
2. Probably too high. Whenever the machine starved the stand-ins, deputies were late and calls went directly.

The calm figure of 11.1 was taken while the balancer still moved regions. Counted by message, the two kinds of editions for whole duties took the gathered calls from 6.3 to 2.9 Mbit/s. What placements gain by themselves is lost in the noise of this table.
The leader's loop gained little: it was 29 to 32% busy with changes, whether or not marks were spread. Its profile is flat, with a fifth in procedures' steps.

With the later allowance for direct calls, and [tenants in few cells](tenants-in-few-cells.md), one run had 2,650 and 10.2 in calm, and 5,820 and 21.8 with changes.
Its failovers took 1.2 s for a host, 4.2 s for a tenth of them and 3.0 s for the leader's, where an earlier run had 0.7, 1.4 and 1.2. The machine's load rose meanwhile, and we did not find out whether that explains it.

Twice, at a load average over 100, the stand-ins ran out of open files, and the leader had 24,000 and 33,000 packets a second. The second of those runs had five false failovers. We suspect that late deputies were replaced again and again, and that each left its connections open.

Another starved run, with deputies late all the time, reached 13,900 packets a second. It had no storm behind 200 Mbit/s and 75,000 packets a second, although the stand-ins' own 32,000 packets were wrongly counted against that limit too.

## Spreading

| Option | Outcome |
|---|---|
| An owner of the table spreads, as in the prototype | Rejected. It needs connections from any owner to any other. |
| The leader calls each cell's deputy | A tenant was in 32 cells, so this halves the calls at best. For up to four cells it is in the commit "Try calling a few cells' deputies from the leader". |
| **One deputy passes the orders to the others** | Chosen. Deputies need connections only to their cells and to each other. |

We first spread every round, and guessed that two more hops would cost two round trips. On [60 real hosts](sixty-hosts-with-deputies.md), the median schema change was three times that of an earlier run.
The simulator gave these medians in ms, for 60 hosts in three cells and three seeds. A busy host runs for 50 to 95% of every 15 to 45 ms.

| A table on 60 owners | Directly | One hop | Two hops |
|---|---|---|---|
| Idle hosts | 9 to 11 | 12 to 13 | 14 to 15 |
| Busy hosts | 32 to 37 | 45 to 52 | 48 to 60 |

So the detour explains half as much again, and not the whole factor. The leader now calls owners itself, up to 16,000 calls a second divided by the number of cells, and spreads only the rest. At 1,000 hosts that allows about 380 calls a second, which the table of gains lacks. Real hosts have not run this.

## Version checks

Gathering them saves nothing while commits are quick. We kept it for slow commits: marks then stay on, and the prototype's checks reached 7,200 a second. A deputy has one call under way, so a slower leader gets fewer.

## Duties

The prototype trusted a hash of the segments. We first numbered each log's segments, but those numbers and the lists of known placements were then much of the calm leader's bytes. Now one edition stands for all of a disk node's logs, and one for its placements.
A request that names an edition still lists the highest region id, since that shows coordinators which have lost changes. A reply with another edition is not about all that the node holds, so the node asks again in full.

## Planted faults

| Fault | 40 random runs, at first | With checks of the deputy's own answers | `DeputyTest` |
|---|---|---|---|
| A silent owner counts as confirmed | Missed | 7 runs fail | |
| The feed skips a step | Missed | 3 runs fail | Fails |
| A check shares a call that has left | Missed | Missed | Fails |

`tallow check promises --seed 3` passed with a deputy forced on.
