# Minute totals with an hour stored

The first full-size run with an hour stored showed three things that two minutes had hidden. A new owner read eleven times the rows of 0.4.0's. Whole-tenant queries of the smaller tenants had a p99 of 214 ms,
against 62. All nodes took 8.5 cores, against 6.0 with two minutes. We blamed [the minute totals](minutes-as-a-rollup.md) for all three, and late rows most of all.

## Where the time went

This is a quarter of the reference load on six cores of a crowded machine, in samples of 5 ms from 20 storage nodes over 168 s. Each column is one run.
The first followed the loading of the history, and the others each a restart, so their compactions were not the same work.

| | Before | With the changes below | The same, on a busier machine |
|---|---|---|---|
| All | 46,530 | 42,431 | 49,103 |
| Flushes and compactions | 9,139 | 4,886 | 4,512 |
| Grouped scans, with making and adding up totals | 4,803 | 4,433 | 5,513 |
| Adding writes to the totals | 619 | 692 | 778 |

So the guess was wrong. Late rows make nothing stale; only a repeat of a flushed row does. The largest new cost was compaction, which a run with two minutes stored never reaches.

A third of it was entropy coding. Merges of the last hour's rows now pack them as flushes do, and the merges after that hour code them. Real data then take [up to 15 to 32% more cache](codecs.md) for that hour;
this was not measured again. Merging five or six runs at a time was not built: it would save about 15% over a day, and give a new owner a third more objects to fetch.

## A new owner

| Option | Verdict |
|---|---|
| Wait ten minutes for late rows, and store five at a time | As it was. A new owner read up to 15 minutes of rows, and a dozen objects. |
| Store only the changed minutes at each flush | Not built. An hour would lie in twenty objects, each mostly masked. |
| Store the whole hour at each flush, as 0.4.0 did | Not built. It cannot keep three hours without twenty copies of each minute. |
| **Store each changed block of 32 minutes again** | Chosen |

After a reopening, `MinuteTotalsTest` now reads 60 buckets where it read 650 buckets and rows, and after a late row 60 where it read 709.

At first this made flushes two thirds dearer, mostly in searching for a decimal form that sums do not have. Buckets now skip that search.
Below is `EngineBenchmark 200 10 0 1 180 3` with the quick compiler, both sides on one core at once, in the last two rounds.

| | Before | After |
|---|---|---|
| Flush, ns a sample | 91, 108 | 93, 105 |
| The last flush, KB | 404 | 678 |
| Compaction, ns a sample | 94, 118 | 78, 109 |
| The first query after reopening, ms | 22, 14 | 23, 13 |
| A plain scan of the hour's rows, ms | 31, 18 | 29, 16 |

**The first query reads fewer rows, but is no quicker here.** The replayed log has rows that are 400 s late, so about eight minutes are read raw either way. And a stored bucket costs as much as some 30 rows,
since it is grouped, converted, merged and copied. Two things are left to try: load buckets straight into the totals, and add the log's rows to stored minutes whose seconds show that they replace nothing.

## Scans that wait

A busy node pins a scan's snapshot and then queues the scan. Each write that passed it made it read two or three minutes of every series' rows, so queries cost most when the node was behind.
This was found by reading, and its share of an overload was not measured.

| Option | Verdict |
|---|---|
| Pin later | The pin must come before the check of the table's version (S5). |
| Read totals on the loop, however busy it is | It does not help a scan that waits for stale minutes. |
| **A write copies a farm's minute before changing it, if an open snapshot sees it** | Chosen. It costs nothing while no snapshot is open. |

| Planted fault | Failing cases of `MinuteTotalsTest`, of 55 |
|---|---|
| A copy serves older snapshots too | 21 |
| A copy keeps the minute's later last time | 14 |
| A copy is used after its farm has grown | 6 |
| A copy serves as a window's first part of a minute | 2 |

## The smaller tenants

About one in nine of their queries in a short run is the first for its field, and reads an hour of rows. On a node with a large farm that passes the 25 ms after which a wide scan rests for up to four times
as long as it works. A scan that can keep totals now gets the 250 ms of a narrow one. Such scans could also [deadlock](bugs/scans-that-waited-for-ever.md).

The next full-size run had a p99 of 45 ms for those tenants, and took 7.9 cores. It was one run, and had other changes too.
