# Blocks in the memtable, and flushes that pass digits on

All figures are one thread's processor time on an AMD EPYC virtual machine whose 32 cores had a load average of 50 to 240. A miss in its caches took over 100 ns. Variants ran at the same time, and still differed by up to half between repeats.
So only factors of two or so are sure.

## Problem

The newest rows are the ones that dashboards ask for, and they were the slowest to read. Each was [chained to the one before](memtable-of-rows.md) in its series, so a scan waited for memory once a row: 90 ns a value at 180 rows a series, and 230 to 300 at 3,600.
Stored rows take 5 to 9. A prototype put a flush at 25 ns a sample with its compactions, against a floor of 2.7 for one pass that packs bits.

## Options

| Option | Verdict |
|---|---|
| A list of row addresses beside each chain | A prototype: 63 to 45 ns a value, and 195 to 80. The misses overlap, but there is still one a row. |
| Seal each series' rows into columns every 16 to 32 rows | Not built. All series would seal on the same tick, on the node's loop. The old rows lie among other series', so their pages could not be freed. |
| Seal the whole memtable in generations | Not built. It is one more pass over all rows, and half a generation stays slow. |
| Write each row straight into a block of its series, **a column for each field** | Built in 1125be56, and replaced |
| The same, with a column of times and **a slot for each row** | Chosen, in e816e99d |

Blocks need no sealing and no copy, and stay append-only. A row that does not continue its series' block stays loose, as all rows were, so no pattern of writes is much worse off than before.

### Columns or slots

Twenty fields a row. The figures are medians of 9 to 11 rounds, with the best in brackets. The scan reads one field and aggregates nothing.

| ns a sample | Apply | Flush | Scan |
|---|---|---|---|
| **6,000 series of 50 rows:** chains | 1.7 (1.3) | 12.7 (11.1) | 74 (65) |
| Columns | 4.7 (3.7) | 8.9 (7.7) | 35 (26) |
| Columns, at most 8 rows a block | 3.8 (2.7) | 9.1 (8.6) | 36 (29) |
| Slots | 4.3 (3.6) | 9.3 (7.5) | 34 (26) |
| **600 series of 180 rows:** chains | 1.4 (1.4) | 11.8 (10.3) | 72 (67) |
| Columns | 11.7 (6.2) | 7.4 (4.8) | 21 (13) |
| Columns, at most 8 rows a block | 4.3 (2.6) | 9.5 (6.6) | 38 (23) |
| Slots | 3.9 (3.6) | 4.8 (4.3) | 16 (16) |

With columns, a write touches a cache line for each value, on the node's one loop. A scan of one field touches fewer lines, but most of its time goes to reaching each block at all. Columns won only on long series: 26 to 32 ns against 38 to 52 at 3,600 rows.
Every sample is written and flushed, and few are scanned while unflushed. Slots also keep a row's tail and texts in one piece, which made the code shorter.

### The size of a block

Blocks start at 4 rows and grow by half, up to 120 rows or 8 KB. With columns and 3,600 rows a series, a limit of 16, 32, 64 and 120 rows scanned in 55, 45, 35 and 26 ns. Doubling in place of growing by half took 150 MB where that took 107, for no gain.

Blocks made 100,000 narrow series of 8 rows worse in every way: 27 MB against 18, and a flush of 113 ns against 95. So a memtable goes by its predecessor. After a flush of under 16 rows a series, it takes 16 steady rows to begin a block, which gave 19 MB and 96 ns.
Otherwise a known series starts with a quarter of the rows that it had. That cut scans of 180 rows from 24 ns to 16, for 8% more memory.

## Digits

A cell holds a mantissa and its decimals, and so does a stored chunk. A flush divided them into a double, guessed the decimals, multiplied, and divided again to check. Flushes and quick merges now pass the integers on, and scale them where two chunks differ.
A field falls back to doubles if any value is in a tail, or if fewer than one in 16 needs the last decimal. Thorough compactions still search for the best form. `EngineBenchmark` wrote just the same number of bytes.

| `EngineBenchmark`, ns a sample | Chains | Columns | Columns and digits |
|---|---|---|---|
| 6,000 series, 48 rows a flush: flush | 20.4 | 16.7 | 13.5 |
| Its compactions | 8.5 | 8.9 | 5.6 |
| 500 series at 1 Hz, 4% late or repeated: flush | 24.0 | 15.6 | 12 to 14 |
| Its compactions | 14.1 | 11.6 | 9 to 12 |

```sh
java -Dtallow.unasked=true io.tallow.engine.EngineBenchmark 6000 20 0 7 48 3    # and 500 20 0 1 360 3
```

## Where it stands

| ns a sample, 20 fields | Chains | Now | Floor |
|---|---|---|---|
| Apply | 1.5 to 1.9 | **4 to 5** | 0.4 |
| Flush of 50 rows; of 180 | 14 to 17; 13 to 17 | 9; 5 | 2.7 |
| Scan of 50 rows; of 180 | 74 to 83; 82 | 28 to 33; 16 | 5 to 9, as stored |
| Memory | 1 | 1.1 to 1.15 | |

**Writes pay for it.** A row now goes to its series' place, not to the end of a page. Replaying the largest tails that a node keeps, 48 MB, should thus take about 30 ms longer, or 60 with the quick compiler alone.
With 50 rows a series, apply and flush together hardly changed. A whole server on three shared cores showed no gain in ingest, even with the quicker parser. In four pairs of runs, wide rows took 108, 106, 134 and 150 ns a sample in 0.5.1, and 90, 136, 135 and 168 now.
Narrow ones took 1,362 and 2,161, against 1,690 and 1,639. The goal of 12 ns for a scan was missed.

Those runs had compared different minutes of a busy machine. So both servers were then run side by side on the same cores, and were sent the same requests in turns of a few seconds, with the processor time of each thread counted.
In three such runs a wide sample took 116, 108 and 107 ns in 0.5.1, and 110, 99 and 97 now: a gain of 5 to 10%. The workers' part fell from 70-73 ns to 53-59, and that of the node's loop rose from 7-8 to 13-14.

Ten turbines' unflushed year, by `tallow bench peers --workload year --hosts 100`, once each: a sum fell from 183 ms to 21, and the five other analyses by 2.5 to 12 times.

## What failed, and wrong guesses

- I expected columns to cost a write little, since a block is contiguous. They cost two to eight times what a chain does.
- I then took the wait for each block's header to be the cost of slots. Touching the next 16 headers ahead gave 5.4 ns against 4.3. Keeping the headers in arrays by series gave 6.4 against 4.0, and 4.3 against 4.8. It is the scattered stores themselves.
- A stretch of 64,000 rows of a long series broke the test that a flush fits in 4 MB. It is 8,192 now.
