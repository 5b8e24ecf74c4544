# Summaries that outlive their node

Times are one thread's processor time in `EngineBenchmark 750 10 0 1 180 4`, one node's share of the reference load's fast table. They are the last
three rounds, with both sides run at the same moment on a machine whose load average was about 90.

## Problem

[Per-minute aggregates](minute-summaries.md) lived in memory only. Making them again took 44% of the storage nodes' time in a failover, and a core of each
host for 10 s after a blackout.

Reading the code showed a second cause. A summary knew only its last change, so a scan whose snapshot was older than that made it again from nothing.
Queries that have queued run in any order, so a backlog rebuilt the same hour many times. Two scans could also each make their own entry.

## Options

| Option | Verdict |
|---|---|
| Minutes of each run, inside its objects | Not built. Late rows overlap about a quarter of the last minutes of every run, and those would be read raw. |
| Minutes inside the manifest | Not built. A region with 100,000 series would have to read 30 MB for each list of aggregates before it opened. |
| A scan at each flush, whose result is stored | Not built. One query for one farm would make every flush read an hour of the whole region. |
| Copy what is in memory into objects, one for each list of aggregates | Built, in the commit before this file. It kept three lists, but a heap histogram of the reference load showed that a region is asked for ten. That would be ten more objects a flush. |
| The same, all lists in one object | Chosen |
| Pass them to the heir in its briefing | Not built, so not compared. It would not help a blackout, and an heir fetches the stored ones with its other hot pages. |
| Store last values too | Not built. They are read from the heads of chunks, and the first such query after reopening took 2 to 4 ms. |

Minutes are ordinary rows in ordinary objects, so codecs, the cache, splits, backups and garbage collection needed no change. They are exact for the
manifest's runs between two times, and so need no position in a log.

## Figures

| | Not stored | Stored |
|---|---|---|
| First query of all series after reopening | 46-51 ms | 17-24 ms |
| The same with the quick compiler only, as on a cold or small node | 81-109 ms | 26-29 ms |
| The query after it | 2.5 ms | 2.1 ms |
| One flush, with ten fields asked for | 31-60 ms, 1.1 MB | 59-96 ms, 4.0 MB |

The guess was a gain of five times, since about 8 of 60 minutes are still read raw: the unflushed ones, those from a late row on, and the window's first.
It is 2.5 to 3. The rest was not profiled; such a scan also still loads the hour's pages. The gain on real hosts was not measured.

Separately, a summary now also remembers its series' earliest unflushed row, so an overtaken scan goes back only that far.
Ten queued scans that run newest first read the hour once between them, where each used to read it.

## Is it right?

`MinuteSummariesTest` now reopens, splits, expires and raises the TTL, drops a column, and lets queries overtake a flush. Eight rules were removed in turn,
and each failed it. The rarest, that minutes in memory may count expired rows when a flush's clock is behind, slipped through 40 seeds and has a test of its own.
No test reaches the check that a series' cells are all there; it guards against one of its two objects being dropped.
