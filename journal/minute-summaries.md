# Per-minute aggregates against raw scans

Times are one thread's processor time in `EngineBenchmark`, with 2% late and 2% repeated rows at 1 Hz, on a shared machine whose
load average was 20 to 125. Repeats differed by up to a factor of three, so only figures from one moment are compared.

## Problem

The first engine (fc64f10) always scanned raw values. At the reference load on 25 hosts, with only ten minutes stored, storage
nodes used 20 cores, two thirds of them in scans, and whole-tenant queries took 5 s at p99. With a full hour, 20 such queries a
second would decode about 430 million values a second.

## First answer: summaries of stored rows

| Option | Verdict |
|---|---|
| Store summaries in each object | Not built. Late rows make nearly every run overlap the one before, and an overlapped minute cannot use either run's summary. Every field would pay in bytes, though few are ever asked for. |
| Keep summaries up to date on each write | Not built. It puts work for each sample on the loop, and an overwrite cannot be taken out of a minimum. |
| Make them on first use, from the merged objects; read raw from the first unflushed row on | Built (067e981) |
| The same, but add unflushed rows on top, and go back to raw rows only from one that replaces a stored row | Built (0292b96) |

| µs for one series-hour (`1000 10 0 1 180 2`) | Raw | Raw from the first unflushed row | Added on top, shorter chunks |
|---|---|---|---|
| As written | 32 | 22 | 13 |
| After a flush and compaction | 29 | 8.7 | 5.3 |

The middle design was expected to reach 5 µs. It did not, because some rows are 400 s late: about a third of all series have one
in the memtable, and fell back to seven minutes of raw rows.

## Why that was not enough

Each query still walked every unflushed row, twice, and each flush threw the summaries away. On 25 small hosts that walk was
[over half of the storage nodes' time](overload-that-feeds-itself.md). The benchmark had hidden it, because it asked only after
its last write. It now also asks between writes, with a window that slides.

## Second answer: summaries that rewind

A summary now belongs to a position in the region's writes instead of a list of objects. A scan walks only the rows written since,
takes the earliest of their times, forgets the minutes from there on, and reads on from there by the ordinary merge (25031db).
So new, late and repeated rows are one case, and nothing is ever subtracted. After a flush those rows' chain is gone, and the
memtable's earliest time stands in for it.

| Also considered | Why not |
|---|---|
| Forget only the minutes that were written to | On paper it rereads 2.4 rows for each row written, against 3.7, and walks as far back. That does not pay for a state for each minute. |
| Seal settled unflushed rows into columns | It makes the walk cheaper, but each query still pays for every unflushed row, and each field pays whether asked for or not. |

Half of what remained was the part of a minute at the window's start: a dozen cache misses to find its chunk, which then decodes
from its far end. Those rows are now kept beside the minutes, for the minute in which the window starts (bd82e1c).

| `750 10 0 1 180 4`, last three rounds, at the same moment | Before (6447cd2) | After (5baafd7) |
|---|---|---|
| 750 series between writes, median | 8.5-10.9 ms | 0.9-3.0 ms |
| The same, longest, which follows a flush | 20-30 ms | 6.9-9.3 ms |
| One farm between writes, median | 0.54-0.84 ms | 0.07-0.23 ms |
| The same, longest | 1.7-2.4 ms | 0.7-1.1 ms |

## When they pay

| ms for an hour of all series, at 5331397 | From rows | Making summaries | From summaries |
|---|---|---|---|
| 750 series at 1 Hz | 27.5 | 30.0 | 1.7 |
| 6,000 series every 7 s | 38 | 61 | 16 |

Fast series get summaries at once. For slow ones, making them costs 1.6 raw scans, so they wait until a region is asked for the same
aggregates a second time. The earlier threshold of 20 rows a minute had a flaw: three minutes of 1 Hz with one row 400 s late
count as 18.6.

No estimate can tell whether a farm's summaries exist, and making them held a real node's thread for up to 21 ms. A scan therefore
counts the rows that it reads, and moves to a worker when they are many.

The price is that a sum of doubles is added up in an order that depends on earlier queries.

## Is it right?

`MinuteSummariesTest` slides windows over live series, with late rows, flushes under way, more flushes than a region remembers, and
old snapshots that run after newer ones. Five rules were removed in turn, and four of them failed 24 to 40 of its 40 seeds. The
fifth, that a write drops the kept first rows, passed, so the test got a step for it and now fails all 40 without it.

## What is left

On a real node of the reference load a scan takes 0.4 to 0.9 ms even when it reads three rows. The node sees a dozen queries a
second, so its code is mostly not optimized and not in the processor's caches, and the profile has no entry over 3%.
