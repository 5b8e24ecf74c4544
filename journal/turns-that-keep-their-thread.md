# Large scans keep their threads, and workers encode large results

One process had four pinned cores of a busy AMD EPYC virtual machine. Each figure is from one run, and good to about a fifth.

## Turns

A worker's turn lasts a millisecond, and each next turn woke the pool's longest-idle thread. We took that for the reason that a large scan kept only three of four cores busy.
One client repeated a filtered count of 21 million rows, while another tenant asked for one host's last value 200 times a second.

| A worker that ends a turn | The count, ms | The small queries' p50; p90; p99 |
|---|---|---|
| Hands the next to another thread | 150 | 3.0; 6.7; 14.2 |
| Takes the next itself | 153 | 3.0; 6.0; 11.8 |
| **Yields its core, and takes the next itself** | 156 | 2.9; 4.3; 9.3 |
| The same, and large scans never rest | 140 | 3.1; 4.7; 8.8 |

The guess was wrong: the count is no faster. But the small queries' tail fell by a third, so it stays. A worker takes another turn only while no task waits for a thread, since one process's gateway and storage node share the pool.

Rests already follow only the load [beside the workers](one-budget-for-background-work.md), so here they cost a tenth at most. They stay for crowded hosts, where [yielding alone did far worse](large-scans-on-spare-cores.md).
Threads of idle priority were again not tried, since a starved one would hold up every collection.

## Where the idle cores were

- **Uneven shares.** A stripe's whole work went to the slice in which it ended, and again to each slice that memory had cut it into. It is now divided by keys, and slices may be half as large. With that and the changes above, the year's power curve fell from 232 ms to 189, and turbulence from 146 to 128.
  One worker still gets 130 of 400 series, since 20 farms' keys are far from even. Shares are fixed beforehand, so that sums do not depend on timing.
- **JSON.** The gateway's loop encoded each page, and only then asked for the next.

| TSBS, ms | On the loop | One worker, while the next page is read | Up to eight workers |
|---|---|---|---|
| high-cpu-all | 1,536 | 1,332 to 1,567 | 1,025 |
| double-groupby-5 | 314 | 303 | 241 |
| double-groupby-all | 614 | 603 | 456 |

What is left of the last two is mostly one thread that divides integer sums into decimals.

## First queries

The first query for 6,000 last values of a field takes 9 to 24 ms, where later ones take 2. Two things were changed, whose gains are within the noise of whole queries:

- It ran on the node's loop, since it was estimated as if its cache were filled. A whole table's now goes to a worker.
- Stepping from entry to entry of a block waited for memory each time, which was 15% of a profile. The next 2 KB are now touched first.

In a few dozen samples of such queries, much of the time was in code that had never run, or that was still interpreted. A farm's first query is almost all planning, which templates keep cold.
Filling the cache for fields that nobody has asked for, or planning some queries in vain, would only move that time out of the benchmark's sight. Neither was built.
