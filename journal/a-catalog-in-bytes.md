# A catalog that is bounded in bytes

**Problem.** One tenant's writes made tables of 1,000 fields, far below the limits of 20,000 tables and 4,096 columns. On a cluster
with 3 GB in all, 0.2.0's coordinator ran out of memory at 980 to 1,500 tables, and again after restarts. The gateway followed at 3,140.

| Option for the limit | Verdict |
|---|---|
| Lower counts | Any product of counts is too small for a large cluster or too large for a small one |
| A fixed number of bytes, as an option | The default is wrong for most heaps |
| An eighth of the smallest heap that must hold it, which nodes report when they join | Chosen |

An eighth covers the worst case: long names outside Latin-1, and a snapshot that is being encoded. For plain names it is cautious. The same
cluster now refuses one tenant at 117 such tables. Queued changes and kept results were a second way to the same end, and have an eighth of their own.

The check is at the few steps that grow the catalog. One check on every step's changes would have refused `TRUNCATE ... PURGE`, which adds
regions before it frees any, and would have retried for ever after a commit point.

| Option for pages | Verdict |
|---|---|
| A cursor over ids, then the changes since the first page | No state on the coordinator, but a reader may never catch up, and must merge |
| The coordinator keeps the answer, as references, while it is read | Chosen. Pages show one moment. A new leader starts again. |

Only the chosen options were built. Pages travel as hints, so they work before version 3 is on, which is when a cluster that is too full needs them.

**Past the limit.** A leader used to decode its own entries, and so held every schema twice. It now applies the objects that it proposed.
Equal columns share one object, and a gateway indexes a table's columns at first use. A cluster that 0.2.0 filled until its coordinator died,
with 980 tables of distinct names and 157 MB charged against 37, started with the same heaps, served another tenant and dropped the tables.
