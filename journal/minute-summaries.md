# Per-minute aggregates against raw scans

Times are from `EngineBenchmark 1000 10 0 1 180 2` (1 Hz, 2% late and 2% repeated rows) on a shared machine under heavy load.
Only figures from one run, made at the same moment, are compared.

## Problem

The first engine (fc64f10) always scanned raw values. At the reference load on 25 hosts, with only ten minutes stored, storage
nodes used 20 cores, two thirds of them in scans, and whole-tenant queries took 5 s at p99. With a full hour, 20 such queries a
second would decode about 430 million values a second.

## Options

| Option | Verdict |
|---|---|
| Store summaries in each object | Not built. Late rows make nearly every run overlap the one before, and an overlapped minute cannot use either run's summary. Every field would pay in bytes, though few are ever asked for. |
| Keep summaries up to date on each write | Not built. It puts work for each sample on the loop, and an overwrite cannot be taken out of a minimum. |
| Make them on first use, from the merged objects; read raw from the first unflushed row on | Built (067e981) |
| The same, but add unflushed rows on top, and go back to raw rows only from one that replaces a stored row | Chosen (0292b96) |

| µs for one series-hour | Raw | Raw from the first unflushed row | Added on top, shorter chunks |
|---|---|---|---|
| As written | 32 | 22 | 13 |
| After a flush and compaction | 29 | 8.7 | 5.3 |

The middle design was expected to reach 5 µs. It did not, because some rows are 400 s late: about a third of all series have one
in the memtable, and fell back to seven minutes of raw rows. A late row nearly always fills a gap, though, and checking that needs
only the stored row times.

A summary is the state of the ordinary aggregator with one-minute buckets, so every aggregate works, and none has a second
implementation. It is tied to one list of objects and made again after each flush, at the price of one raw scan.

Series with under 20 rows a minute are left raw, since a summary of 36 bytes a minute would outweigh their data several times. That
includes the peers' workload, at 8.6 rows a minute.

## Is it right?

`RegionModelTest` asks the same aggregates after every step, so old summaries meet new writes. With the check for replaced rows
switched off, 5 of its 40 seeds fail.

## Result

At a twentieth of the reference load with a full hour stored and three times its share of queries, scans were a quarter of the
storage nodes' time, and the JIT compiler took as much.
