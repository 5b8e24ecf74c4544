# Minute totals as a rollup, kept as rows arrive

A whole tenant's query visited every turbine, to bring its [minute summaries](minute-summaries.md) up to date. That was an eighth of a storage node's time with the quick compiler.
Each flush also [stored the whole hour again](stored-minutes.md), in a format of its own. [An earlier attempt](minutes-beside-rollups.md) had found a plain stored rollup six times slower, because of late rows.

## Design

The rollup by minute now has two layers. The last 64 minutes are in memory, and writes add to them. Older minutes are a `StoredRollup` like a view's, which flushes fill from memory.
Only the chosen options were built. The others were judged on paper.

| Question | Chosen | Against the others |
|---|---|---|
| Totals for each series, or for each farm? | Both | With farms alone, a farm's query by turbine reads an hour of rows: about 40 ms for 300 turbines. |
| How does a write tell a late row from a repeat? | A bit for each second, and then a search of the series' last 32 unflushed rows | A prototype took every second row for an exact repeat, which is wrong for a correction. |
| A row that replaces another | Its farm's minute becomes stale | Subtracting is wrong for a minimum, and inexact for a sum. |
| How does a scan see only its snapshot? | Each minute records its last write's position, and older snapshots read that minute's rows | Copying the totals at each pin costs every query, also those that use none. |
| The part of a minute at a window's start | The farm's totals for each time, kept from the second query on | Reading it raw visits every turbine again. Totals by second for the whole hour would take about 35 MB a node. |
| When memory is full | Totals in use stay, and new ones are refused | With eviction, queries that want more than fits would make and drop them in turn. |

## What it gained

Two clusters ran at once on the same twelve cores, each with a fortieth of the reference load, 40 minutes stored and the quick compiler. Whole tenants were asked for 20 times a second, as at the full load.
Nothing else in the engine differed. This is one run of 90 s, before counts came to share the totals of averages.

| | Before | After |
|---|---|---|
| Storage nodes, cores | 0.183 | 0.163 |
| Their profile's samples in scans | 2,270 | 1,279 |
| Of those, in memtables | 323 | 43 |
| Samples in applying writes | 62 | 247 |
| Samples in flushes and compactions | 365 | 546 |
| The largest tenant, p50 and p99 in ms | 5.5, 12.5 | 3.6, 9.0 |
| A farm | 3.9, 9.9 | 3.6, 9.6 |

That is 11% of the storage nodes' time, and 4.5% of these clusters'. The prototype had saved 6%. Small queries' tails did not change here, where the cores were mostly idle.
The rise in flushes and compactions was not traced; 90 s is half a cycle of flushes, so it may be chance.

## What it cost

These are one thread's times in `EngineBenchmark 750 10 0 1 180 1`, on a crowded machine. The new side ran under a profiler, which slowed its flushes and compactions by 7 to 40%.

| ms for 750 series | Before | After |
|---|---|---|
| Asked again, with no write between | 3.0 to 4.3 | 0.3 to 0.9 |
| Between writes of which 2% replace a row with other values, median | 13 | 20 |
| The first query after reopening, in cold code; in warm code | 70; 38 | 209; 62 |

So a load that keeps changing its rows gains nothing, since one row makes a whole farm's minute stale. Staleness for each series is the next thing to try.
A new owner reads more rows than it did, because the stored layer's staleness is for the whole region, and it waits ten minutes for late rows. After these runs its step was halved to five minutes, which was not timed.
For an hour of one series at 1 Hz, `MinuteTotalsTest` now expects 650 rows and buckets to be read after a reopening, where it expected 60 rows. After a flush with a late row it expects 709, where it expected 300.
The effect on blind time was not measured. [A later change](minute-totals-with-an-hour-stored.md) brought both back to 60.

## Is it right?

| Planted fault | Model test, of 49 cases | Simulator, of 2 seeds | `tallow check promises` |
|---|---|---|---|
| A replaced row makes nothing stale | 33 | 2 | Caught |
| A correction keeps the totals | 24 | 2 | Caught |
| A row counts as new though a flushed one may have its time | 32 | | |
| A scan uses minutes that are newer than its snapshot | 31 | | |
| A scan uses a last minute that has rows past its end | 32 | | |
| A write does not spoil the window's first part of a minute | 16 | | |
| A flush makes no stored minute stale | 29 | | |
| Stored minutes outlive their rows | 15 | | |
| A new minute counts as empty though a fast clock has written to it | 23 of 40 | | |
| A refresh overwrites a minute that has changed meanwhile | 5 of 40 | | |

Empty cells were not run.

One real bug got through all of these, and was found from outside within twenty minutes. Sums and averages have the same cells, so they shared their totals. But a sum that is read from a stored rollup
carries 1 as its count, and the next average divided by that. The model test had never asked for a sum and an average of one field. It now does, and the bug fails 9 of its 40 seeds.
Sums and counts are now always computed as averages.

## What failed

The quick compiler's cast from `long` to `double` seemed to make each division in the codecs wait for the one before. Replacing the casts with an addition gave 136 and 113 ns a sample for a flush, against 139 and 126,
and 62 and 55 for a compaction, against 56 and 51. That is noise, and the edit was never committed.
