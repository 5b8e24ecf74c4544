# The last value of 6,000 turbines

Times are from `EngineBenchmark 6000 20 0 7 48 2` on a shared machine under heavy load, in one thread's processor time.

## Problem

QuestDB answers this query in about 1 ms, JSON included. Its table is in order of time, so it reads the last 6,000 rows and stops.
Tallow's data is in order of series, and took 5 to 10 ms.

| Step | As written (about five runs and a memtable) | Compacted |
|---|---|---|
| Read only the head of each series' newest chunk (fc64f10) | 4.5 ms | 1.4 ms |
| Keep the objects' last values as arrays, with tags decoded, and aggregate them as columns | 2.2 ms | 0.32 ms |
| Keep the memtable's share too, and revisit only series written since the previous scan (0718c6e) | 0.35 to 0.48 ms | 0.31 ms |

The first step was expected to be enough, since it decodes nothing. But it took a cache miss for each series in each run.

Updating an index on every write was rejected: it would cost each sample of every table, for a query that few tables see. The index
is instead made by a scan, for the fields that it asks for, and brought up to date by later ones.

## How to read the benchmark

The index holds values for each series, and filtering, grouping and encoding are done for every query. Still, the peers' benchmark
sends no writes while it queries, which is the index's best case. If every series is written between two queries, the middle row
applies. The first query after a flush pays the first row.

## Is it right?

`RegionModelTest` asks for last values after every step, with moving time ranges. Skipping a few of the rows written since the
previous scan makes 2 of its 40 seeds fail.

## The rest of the request

Twice QuestDB's speed is under 0.6 ms for the whole request. With the index it still took 1.2 to 1.7 ms. Times for single steps
are the 5th percentile of 4,000 calls, on a busy machine.

| Attempt | Result |
|---|---|
| Group a column at a time, with no table of groups when there is no time bucket (649a061) | Grouping: 0.23 to 0.13 ms |
| Open no objects when the index answers (5339f7a) | The scan no longer counts as large, and stays off the workers |
| [Stay on one thread, and compile sooner](borrowing-a-loop.md) | As written: 1.4-1.6 to 0.8-1.0 ms |
| Hash nothing once a scan has found one group for each series (6b9c050) | From 10% of the profile to 3% |
| JSON: reserve room for each value, not each row | Slower: 0.21 against 0.17 ms |
| JSON: gather short texts into one word | Slower: 0.24 ms |
| JSON: spell each column into fixed slots, then interleave them | 0.17 to 0.19 ms: no gain |
| JSON: keep the spelling of a repeated tag, for the farm query | No gain |

The JSON attempts were throwaway edits, and were never committed. `GROUP BY turbine` does not promise distinct groups, since two farms
may each have a `t01`, which is why a scan has to find that out. `RegionModelTest` did not notice when that check was taken out, so
`LastValuesTest` was added.

**The target is missed.** What is left of the gateway's thread: JSON 40%, the scan 19%, the socket 10%, parsing and planning 9%. Waking
two idle cores adds about 0.13 ms. Untried: spelling the rows on two threads, and keeping tags in the index as JSON. The second would
put an encoding of the gateway's into the engine, and do nothing for a cluster, where texts cross the wire.

The first query about a field is 2 to 4 times slower than QuestDB's, since it has to make the index. The benchmark now times that too.

## Rows from the future

A query for current values must end at `now()`, or a turbine whose clock says 2100 wins for ever. But the index holds only the very last
values, so one such row in a run turned it off. Keeping an entry until the next future row would suit 2100, but not a clock that is an hour
ahead, whose rows come due every second. So `SeriesAhead` scans without the end, sets aside the series that go past it, and reads those by key.

Medians of 600 scans of 6,000 series in five runs and a memtable, on a busy machine:

| The query | Before, in two runs | After |
|---|---|---|
| Has no end | 0.22 and 0.31 ms | 0.13 ms, by the same code |
| Ends at now, and no series is ahead | 0.20 and 0.26 ms | 0.14 ms, by the same code |
| 1 series is ahead | 2.7 and 3.3 ms | 0.24 ms |
| 20 are | 3.1 and 3.4 ms | 0.40 ms |
| 150 are | 3.9 and 7.3 ms | 2.8 ms |
| All are, as with forecasts | 14 and 15 ms | 19 ms: the first pass is wasted |
