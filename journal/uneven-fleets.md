# Uneven fleets

**Problem.** The same samples may come in 5,000 tables, in one farm of 50,000 devices, in millions of short-lived series or over 15,000 connections. Nothing may then be refused, and upkeep must keep up.

All runs had four cores for the cluster and its client, on a machine whose load average was 35 to 180. Heaps were about 500 MB, as at the reference load, and each node took 1 to 5 times its share of that load's samples.
So times are far above a quiet machine's, and only builds that ran at once can be compared. The client was a script that checked the status of replies, and not their rows. **No shape was run at full size.**

| Shape | Outcome |
|---|---|
| 5,000 tables | Flushes fell behind. Mended for that size. |
| One farm | Nothing was refused, but a turbine's query waited for the farm's totals. Mended in part. |
| 10,000 new series a second, on six nodes | Nothing was refused in 2.7 million series. |
| 50,000 new series a second, on four | **Writes and long scans are refused.** |
| 2,000 connections to one gateway, about an eighth of 15,000 | Nothing was refused. |
| 15,000 to one gateway, on the tick | **Writes are refused.** |

## 5,000 tables

Ten farms wrote a row of ten fields to each table every 5 s, on four storage nodes. A region is flushed every few minutes however little it has, which takes two Raft entries, two objects and twelve syncs. A node runs two flushes at once.

| Both at once, from 120 s to 540 s | Four regions a table | **One, from a database's 65th table on** |
|---|---|---|
| Regions | 20,000 | 5,192 |
| Busy cores | 1.97 | 1.21 |
| The log was first trimmed after, s | 430 | 272 |
| Its largest size on a disk node, MB | 530 | 325 |
| Files on a disk node at the end | 52,700 | 16,400 |

The price is that a large table in such a database starts on one node, until it splits or unless it states a number. Single regions also form one group, so they fill one node to its ceiling before the next.
In the simulator one node of four got half of 136 such tables.

A longer age for small regions was not built. It would help only small loads, since a node's tails may sum to 48 MB, which the reference load reaches in about six minutes. It would also lengthen the replay of thousands of regions.

## One farm

Totals by minute are made and refreshed a farm at a time. A query of one turbine did that work or waited for it, and then searched all the farm's series for its own. It now reads its own rows, unless the refresh is tiny and the farm has at most 1,024 series in the region.

| 30,000 devices, both at once: p99 of each 30 s, ms | Before | After |
|---|---|---|
| A turbine's averages | 705, 1,025, 473, 360, 346, 102, 100 | 471, 305, 393, 244, 147, 105, 94 |
| Writes | 1,013, 401, 132, 140, 210, 129, 87 | 1,517, 499, 1,064, 943, 248, 186, 134 |

The gain is about half, in the minutes until the table has split enough for its totals to fit. Writes were slower in that run, and **we did not find out why**. Its build alone had no start-up cache, and each cluster split its regions at its own times.
The rule applies only if the query gives every tag one value. One corrected row still makes its minute stale for all of the farm in its region.

## Short-lived series

With five rows a series, writes and small queries were unharmed. An average over all series took 2 to 3 µs for each, with a flat profile.

With one row a series, 7 million series in 150 s, two things broke.

- **A region cannot flush while it compacts.** A merge of a few runs took 20 s, and the node's memory for rows was full before it ended. Writes then stood still for 2.5 s, until the flush that followed. Of nine stretches of 30 s, one had 32 writes refused.
  Interrupting the merge would only make such stops rarer and longer, and a limit on its size would let runs pile up. The cure is a merge that commits on top of the flushes that came meanwhile, which changes how garbage is told from new objects. It was not built.
- **A scan of several seconds loses its snapshot.** It keeps a memtable that has been flushed, and gives way when writes need that room. From 150 s on, every average over all series got a 503.
  The scan cannot go on with the flushed object, since that has later writes too.

## Many connections

| One gateway | Refused | p99, ms |
|---|---|---|
| `tallow bench devices --devices 2000 --fields 125` | No failure | 61 |
| The same with `--on-the-tick` | No failure | 479 |
| 15,000 connections, a row every 10 s | None | 116 to 422 |
| The same every 3 s, from a client that was probably saturated | 23% | 3,100 |
| The same every 5 s on the tick, two runs | 2% and 9% | 2,700 to 2,800 |

A write of such a burst took 0.2 to 0.3 ms on all nodes together. So the burst needs 3 to 4 core-seconds, and a write may wait for about 2.5 s. With the client on the same crowded cores, this does not tell whether the door or the cores set the limit.
`tallow bench devices --devices 15000` stored only about 5,000 writes a second there, and did not finish.
