# What raising every size on the smallest heaps showed

**Found by** `SmallestHeapsTest`, on its first runs. It raises each size of the page on limits until the nodes refuse it, goes on with many smaller requests, and then kills an owner and the leader.

| Input, to a gateway of 128 MB | What happened | Cause | Fix |
|---|---|---|---|
| Some dozens of large writes, one after another | Out of memory | Each worker kept 2 MB of buffers for its next request. On 32 cores that came to 54 MB. | All workers together keep a thirty-second of the heap |
| One write with 100,000 column names of 255 bytes | Out of memory | The parser held each name four times, and charged none | It charges each new name |

Three more of the kind were found by reading the same code, and were not seen to kill a node: the samples of one Prometheus series, the columns that a write asks for, and long names among
the remembered shapes of lines. The first two are now charged, and the last count by their length.

The first death looked like the fault of the request that met it, one with long tags. That request alone did no harm. A dump of the heap, grouped by the path to each object, named the buffers.
