# A memtable of rows, not columns

Steady rows have since moved from these chains into [blocks](blocks-in-the-memtable.md).

Figures are from `EngineBenchmark`, in one thread's processor time, on a shared 32-core machine whose load average was between
25 and 150. Repeats differed by up to half. Compared variants ran at the same moment.

## Problem

Writes apply on the node's one loop, and replay after a failover goes the same way, so its cost per sample is part of both
ingest and blind time. Rows have 1 to 1,000 fields, may be sparse, late or repeated, and scans must see an exact snapshot
while writes go on.

## Options

| Option | For | Against |
|---|---|---|
| Arrays for each series and field | Fastest scans | A cache miss for each sample on the loop; 14 million growing arrays; late rows move data under readers |
| Keep the batches, and index their rows | No copy | Keeps each row's tags: about 50 bytes for a narrow row, against 20 |
| Copy each row's cells to an arena, chained by series | The loop pays for each row, not each sample; append-only, so a snapshot is one address | Readers sort and transpose, and follow pointers |

Only the third was built. Applying costs 2 to 3 ns a sample for rows of 20 fields. Cells are 4 bytes (a decimal mantissa and its
scale), so the log takes 5.25 bytes a sample where plain doubles would take 9.25.

## What it cost, and the repairs

| Finding | Repair | Result |
|---|---|---|
| Flushes were 42% of a server's time under wide ingest | Read same-shaped rows column by column; leave entropy coding to compaction; follow 16 chains in step (2dcea07) | 36 to 18 ns a sample. Without the chains in step it is 24. |
| One late row made every scan sort the whole series: 24% of storage nodes' time under the reference load | Move only the late rows, by binary search and block copy | The sort left the profile |
| With 180,000 narrow series, each new memtable hashed and sorted them all again | The dictionary of series passes to the next memtable while most stay active (1756ae9) | Applying fell from 102 to 55 ns a row. Flushing hardly changed. |
| With 1.44 million series, 32 MB of log is less than one row each. | The size trigger waits for 256 bytes of log a series (63ada7e) | At 1, 4 and 8 rows a series for each flush, rewrites cost 950, 400 and 230 ns a sample, and wrote 63, 19 and 10 bytes. Such a region replays a longer log. |
| The first flush of 1.44 million series spent a fifth of its time comparing them | Sort the keys by radix (f4f42d0) | Not measured apart |
| Following chains is still a third of a narrow flush | Load in one loop and step back in another, in case stores held the loads up | No gain (102-111 against 93-156 ns a sample), so not kept |

## Wrong guess

Costs were first estimated from instruction counts, at 3 ns to decode a value and 80 ns for a cache miss. Measured figures were
two to three times the estimates, and most of the profile of short scans is the first touch of a cache line.
