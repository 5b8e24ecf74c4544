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

## What is left

Over HTTP on the busy machine the query took 1.2 to 1.7 ms once compacted and warm; docs/performance.md has the comparison.
Twice QuestDB's speed would be 0.5 ms for the whole request. Grouping takes about 0.3 ms and writing 6,000 rows of JSON about as
much, before any thread hands the request on. A plan that knew its groups to be distinct could skip the hashing, but
`GROUP BY turbine` does not promise that when two farms may each have a `t01`.
