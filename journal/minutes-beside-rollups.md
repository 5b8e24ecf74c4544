# A first try at minute totals as a rollup

Whole-tenant queries raise small queries' tails. In a prototype, minute totals kept as rows arrive took away most of that, and about 6% of all processor time.
The plan was to make [the minute summaries](minute-summaries.md) a use of [rollups](rollups.md). They stayed a cache of their own until [a second try](minutes-as-a-rollup.md).

Times are one thread's, in `EngineBenchmark 750 10 0 1 180 1` with the quick compiler, on a machine whose load average was 50 to 110. The benchmark now empties the processor's caches
before each query and asks for a random field, as the reference load does. So its figures are several times the earlier ones. Each pair ran at the same moment.

| Option | All 750 series, median ms | One farm |
|---|---|---|
| Summaries as they were, beside the next row | 7.1 | 0.98 |
| A stored one-minute rollup, refreshed at each flush, and no summaries. A throw-away edit. | 46 | 4.0 |
| Summaries as they were, beside the next row | 8.5, 7.8, 8.6 | 1.22, 1.15, 1.17 |
| **Less work for each series** | 6.6, 6.1, 6.3 | 1.06, 1.04, 1.00 |
| The same, beside the next row | 6.5, 7.6, 6.3 | 1.00, 1.13, 0.98 |
| **And late rows added alone** | 4.9, 6.1, 5.8 | 0.90, 1.00, 0.96 |

The stored rollup loses because some row is always seven minutes late. Ten minutes are then stale for every series, and each query reads them raw.

"Less work" is five changes that were not timed singly. A series' summaries point to the next series' ones, which saves the cache's look-up. Neighbours with the same key share it, and
share the groups of their minutes. The window's first rows are added without a copy. A flush tells each summary what changed, where all used to go back to the region's latest late row.
With no new rows between queries, these took a query from 4.8 ms to between 1.7 and 2.5.

A minute now has a bit for each second that has a row. A late row whose bit is clear replaces nothing, so it is simply added. The means gained less than the medians, and nothing in the third pair.
Ignoring the bits failed 24 of the 47 cases in `MinuteSummariesTest`.

## Not built: totals kept on the write path

The prototype skipped two things. It took any second row of a second for an exact repeat, and its windows started before the first row. A real window starts inside a minute,
which needs each series' raw rows, and a real repeat must be compared with the stored row. Totals for each farm would need both, and would add work to the node's loop.
The time with no new rows suggests what totals for each series could still gain: a factor of two or three. Nothing here was measured on a cluster, so the effect on tails is unknown.
