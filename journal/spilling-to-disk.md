# Spilling to disk

**Problem.** A gateway refused any sort by a field, window, ordered aggregate or join that outgrew its memory. A sort by a tag and then a field was done in several passes over the table instead.
Each pass read all rows again, and the sort failed if a row was corrected or expired between two passes. Three tests were expected to fail for that reason.

**Decision.** There is one external sort, and every other step is built on it.

| Step | How it uses the sort |
|---|---|
| `ORDER BY` | Runs of a quarter of the statement's memory, merged 64 at a time |
| Windows, filled gaps, `DISTINCT ON`, and aggregates on the gateway | The sorted rows are cut into pages of whole partitions |
| A join on equal keys | Both sides are sorted by the keys, and the hash join takes one stretch of keys after another. This begins only when memory is nearly full, since it sorts the streamed side too. |

| Considered | Verdict |
|---|---|
| Merge row by row through a heap | Not built. The merge takes every run's rows up to the end of the block that ends first, and gives them to the sort that already works on columns. |
| Partition a join by a hash of its keys | Not built. It needs a second kind of file, and a second round for skewed keys. |
| Also drop [the sort in parts](sorting-in-parts.md) | Rejected. An extract in the order of time gives its first rows at once, and has no limit. A spilled one would have to read every row within the 60 s of its first page. |

Hash aggregation does not spill, since storage nodes limit the number of groups anyway. Neither does a window without a partition, or a join without an equality.
