# Where a storage node's memory goes

Figures are from `tallow bench fleet --scale 0.025` with two storage nodes, each with its share of the reference load, an hour
stored, G1 and a heap of at most 644 MB. They are single runs on a busy shared machine.

## Problem

All nodes of the reference load took 71 GB, where 32 GB is the goal, and the collector's pauses were blamed for the p99s.

## What was found

The guess was many small objects in indexes and caches, and much garbage from scans. Both were wrong.

| Four minutes after loading | |
|---|---|
| Live heap | 112 to 124 MB. About nine tenths are byte arrays, mostly cached pages and memtables; arrays of numbers take most of the rest. |
| Allocation | 2.2 MB/s: 37% in scans, 22% in encoding messages, 11% in rewrites, 8% memtable pages |
| Young collections | One every 10 to 20 s, mostly of 3 to 12 ms |
| Heap taken from the system | 184 MB on one node, and 542 MB on the other |

The heap grew while the history was loaded, and did not shrink. Memtable pages live just long enough to be promoted, side by
side with the cache's pages. When they die they leave half-empty regions, which G1 counts as used until mixed collections reach
them, and at a steady load those are minutes apart.

## Options

| Option | Verdict |
|---|---|
| Fill the pages of flushed memtables again | Chosen (9db8391) |
| Large slabs that all memtables share | Not built. One slow region would hold a whole slab for each of its small pages. |
| Cache and memtables outside the heap | Not built. Decoders read byte arrays, so scans would copy blocks or use memory segments, and evicted pages would need reference counts. Against a compact heap it was estimated to save 30 to 50 MB a node. |

| 50 s after loading, two nodes | New pages | Pages filled again |
|---|---|---|
| Heap taken from the system | 260 and 353 MB | 238 and 248 MB |
| Resident set | 394 and 460 MB | 374 and 385 MB |
| All pauses since the start | 2.7 and 2.8 s | 1.5 and 1.7 s |

A page that is handed on too early would show one tenant another's rows. So pages go only when a flush is installed and no
snapshot of that or an earlier version is open, and otherwise fall to the collector. The memtable then clears its list of
pages, which makes most late readers fail, but not one that holds an older copy of that list. Without the check for earlier
versions, 30 of the 40 seeds of `MinuteSummariesTest` fail.

## What is left

Of 384 MB resident, the heap was 248: 124 live, 40 of garbage, and room to spare. The rest was 44 MB of `malloc`, 39 of files that
all nodes share, 14 of compiled code and 10 of the collector's tables.
