# One journal for each disk node

**Problem.** At the reference load 80 writers send about 1,500 appends a second, each to three disks, and the whole cluster
should fit in 8 cores. In one process a single writer sends hundreds of MB/s.

All figures are from `LogBenchmark`, with writers and disk nodes in one process on real sockets and files. The machine had 32
cores, ext4 without a journal, and other work that kept its load average at 25 to 65. Variants ran alternately. CPU is the whole
process's, writers included, and is inflated by the crowding.

## One journal, or a file for each log

A file for each log is simpler to delete, and a log that is stuck pins no other's space. We built both (the loser is 28dbe6f).
Four disks, 80 writers, 12 KB appends at random times, three runs of 15 s:

| | Syncs/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| A file for each log | 4,690-4,760 | 1.5-1.9 | 7.5-23 | 2.2-2.3 |
| One journal | 1,760-3,000 | 1.5-3.6 | 6.8-18 | 1.7-1.8 |
| One journal, with zeros written ahead | 3,250-3,560 | 0.9-1.1 | 4.2-6.1 | 1.6-1.7 |

One journal uses a quarter less CPU. We had expected more from group commit, but at this rate a sync finds only about 1.5 appends
waiting. Its real merit shows in the one run where the disk was slow: the syncs fell to 1,760 a second instead of queueing.

Writing 512 KB of zeros ahead spares most syncs a change of the file's length. It is done only for small groups, where the doubled
bytes do not matter. A single writer with one 4 KB append outstanding went from 1.1-1.3 ms to 0.44-0.56 ms.

## Waiting for company: rejected

A profile put 40% of the time in waking threads and switching between them, so we tried a least interval between syncs. One run
each:

| Interval | Syncs/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| none | 3,310 | 1.0 | 4.6 | 1.48 |
| 2 ms | 1,740 | 2.2 | 12 | 1.37 |
| 4 ms | 940 | 3.6 | 11 | 1.15 |

Halving the syncs saved only 7%, since each append still wakes a loop at both ends, and it used up the whole 10 ms goal for a
write. It was a ten-line experiment, and was not committed.

## High rates

One writer, 500 KB appends, eight outstanding, two runs each:

| | Three copies, MB/s | CPU an append, ms | One copy, MB/s | CPU an append, ms |
|---|---|---|---|---|
| New files | 350-390 | 3.5 | 560-650 | 0.73-0.83 |
| Writing over trimmed files | 450-490 | 2.6-2.8 | 760-860 | 0.58-0.65 |

Reuse is safe because each file's frames depend on a salt in its name, which a rename changes.

Before that, three copies cost 4.3-4.7 ms an append. Sending arrays after the message instead of through Smile's buffers gave
4.0-4.8, which is within the noise; keeping the received pieces unmerged as well gave 4.0-4.1. The copies that we had suspected
were not the main cost: over half of the profile is in the kernel. Running disk nodes without the C2 compiler saved its 0.16 cores
of compiling, but one run of wide ingest fell from 21.8 to 19.6 million samples/s, so that was left alone.

## Space in steps

`tallow check soak` failed when the disk nodes' use rose from 504 to 663 MB at minute 24. We suspected idle regions that pin the log,
dropped tables' garbage and compaction against the short TTL. Sampling each folder every 10 s cleared the last two: objects stayed
between 22 and 37 MB a node. The journal rose to three files, 193 MB, and stayed there to the megabyte.

Reuse was the cause. Up to 16 trimmed files were kept as long as anything was written, so a node stayed at its highest count ever.
At the soak's 0.45 MB/s a file takes 140 s to fill, and rows wait up to 216 s for their flush. Whether one more file is needed
depends on the flushes' phase, which can take any time to come about. A burst would likewise have left 1 GB behind for good.

| Option | Verdict |
|---|---|
| Smaller files for all | More files to open, rename and sync at high rates. Not built. |
| No reuse | Costs a quarter of the high rates above, and still frees 64 MB at a time |
| End a file after 30 s once it holds 4 MB, and then drop the spares | Chosen (8ba8cdb). From 2.2 MB/s on, nothing changes. |

In two soaks side by side, a node's journal then moved between 21 and 91 MB instead of standing at 193. The three nodes together
peaked at 380 MB instead of 702 in the first 19 minutes.

Three full hours were then run, and all passed. Their peaks in the middle and last third were 351 and 420, 427 and 401, and 387 and
366 MB. Use now follows the flushes' sawtooth, which the check samples only every 30 s; the first hour's limit was 453 MB.

## Torn or damaged

The usual rule, that the log ends at the first bad checksum, turns one flipped bit into a silently shorter log. Each frame
therefore records how much of the file was synced before it, and an idle journal writes one empty frame. A test flips a bit in
each byte of a journal, and accepts only the whole log or an error.
