# Splitting a region

**Problem.** A split must copy no data, and the parent's rows are in two places: its objects, and log records tagged with its id.

| Option | Blind for | Cost |
|---|---|---|
| Both children replay the parent's log, each keeping its own keys | A replay | Log spans name a second region, the write path filters by key, and the parent's id outlives it |
| The released parent flushes, and the children start from its manifest | A small flush, a link and three commits | One more request |

The second was built. A flush just before the release keeps the last one small. It is tried once, for 3 s, since the region is not
serving meanwhile. On any failure the parent reopens under a new epoch.

**Where to cut.** The middle of the range is free, but the high half of a key is the hash of the first tag. A table whose first
tag has one value, such as `datacenter`, would need 32 splits before one of them divided anything. So the owner samples its
memtable's keys, and the cut is at their median, moved to a first-tag boundary unless one value holds most of the sample.

**Two wrong guesses in the balancer.**

- A region counted as hot by its writes and scans together. But a query of the whole table reaches both halves, so a table
  behind a busy dashboard would have split until it covered every node, and made each query dearer. Only writes count now.
- A move was allowed if it weighed at most half of the gap between two nodes. In a simulated table taking 2 MB/s, the hot
  regions split and then stayed on two of four nodes, since each weighed more than half of any gap. A single region may now take up
  to 80% of the gap, which still narrows it, and load is three quarters of a region's weight instead of half (3b1e0b9).
