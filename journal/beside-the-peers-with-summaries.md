# Beside the peers, with summaries of chunks

These are single trials of `tallow bench peers --repeat 1 --duration 4`. Each server had the same four pinned cores, of a virtual machine whose other cores were overloaded.
The trials lay up to an hour apart, and several peers' were cut short. So a ratio is good to a third at best, and none replaces a run on a quiet machine.
"Before" is this release before [filters and summaries](filters-and-summaries.md) and [kept threads](turns-that-keep-their-thread.md). Q is QuestDB, V is VictoriaMetrics and D is DuckDB.

| ms | Before | After | Best peer | Ratio | Must |
|---|---|---|---|---|---|
| Last values, as written; compacted | 2.2; 1.5 | 2.7; 1.6 | Q 2.9; 2.3 | **1.1; 1.4** | 2 |
| One turbine | 0.88; 0.61 | 1.2; 0.88 | V 3.0; 1.5 | 2.5; **1.7** | 2 |
| One farm | 1.4; 2.1 | 1.4; 1.2 | V 2.8; 2.5 | 2.0; 2.0 | 2 |
| Whole fleet | 4.0; 5.2 | 3.4; 3.2 | V 47; Q 44* | 14; 14 | 2 |
| First time: last values | 18; 13 | 16; 11 | Q 2.8; 2.0 | **0.18; 0.18** | 1 |
| First time: one farm | 6.0; 8.3 | 5.5; 5.4 | V 4.8; Q 8.2* | **0.86**; 1.5 | 1 |
| First time: whole fleet | 44; 30 | 40; 22 | Q 66; 53* | 1.6; 2.4 | 1 |
| A year: sum | 85 | 26 | Q 15, and D 36 | **0.57** | 1 |
| Energy by farm and day | 95 | 86 | D 217 | 2.5 | 1 |
| Power curve | 369 | 166 | D 220 | 1.3 | 1 |
| Turbulence | 174 | 114 | D 122 | 1.1 | 1 |
| Filtered count | 203 | 109 | Q 80, and D 120 | **0.73** | 1 |
| One farm's extremes | 39 | 13 | D 21 | 1.6 | 1 |
| TSBS's worst: lastpoint | 19 | 16 | Q 11 | **0.67** | 1 |
| The worst of iot: avg-vs-projected-fuel-consumption | 151 | 98 | Q 133 | 1.4 | 1 |
| Geometric mean of cpu-only; of ten of the 13 of iot | | | Q | **3.5; 4.7** | 5 |
| Bytes a sample | 0.508 | 0.508 | V 0.687 | 1.35 | 1 |

A star marks a figure for which V's trial had ended. Ingest was not run beside the peers, and nothing with three copies.
Some queries of about a millisecond look slower than before. Five such queries of TSBS were then run on both builds at once, on the same cores, and showed no loss.

## How far the misses are from their floors

- **A year's sum** spends a quarter of its time waiting for memory, once for each of 20,000 chunks, and a fifth decoding the two ends of its range. Summaries in a block of their own would end the first.
- **The filtered count** is two thirds entropy decoding, at 3.6 ns a value, where packed bits take 1.0 to 1.4. QuestDB compresses nothing.
- **Lastpoint and last values** have flat profiles. Reading the cached values is under a tenth of lastpoint, and JSON a fifth.
- **Rows in memtables** still take 22 to 26 ns a value, against a goal of 12. Nearly half is waiting for memory, since one field of a row of 20 costs the whole row's cache lines. Only a column for each field would end that, and [it lost](blocks-in-the-memtable.md).

At a fiftieth of the reference load, with five times its share of queries, scans were 8% of the time of the storage nodes and the gateway, and no function of the engine was over 0.6%. So there, the engine is not where to look for the queries' p99.

Converting digits to doubles in two loops, not four, was also tried. It gained only for floats under the quick compiler, and took two to three times as long under the other.
