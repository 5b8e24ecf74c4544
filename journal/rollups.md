# Rollups

A yearly report read every raw row, and a TTL took the history with it. A rollup must stay exact over late, repeated, updated and deleted rows, and outlive them.
Only the chosen design was built. The others were judged by reading the code that they would change.

## What a bucket holds

| Option | Against it |
|---|---|
| A second table, filled by a job | Two tables need a protocol for failovers, splits, deletes and backups, and the view lags |
| The accumulators' own cells, as stored minutes have | Only a grouped scan can read them. `SELECT *` of a year could not be paged, and a second grouping would run on the gateway. |
| **Finished values of simple aggregates, as ordinary rows** | Chosen. Each aggregate needs a rule to take it apart and add it up, so percentiles and regressions are refused. Sums of `bigint` are numerics, and so stored as text. |

The planner sees the rollup as a table with other columns, and the engine sees a manifest inside the region's. Filters, paging, joins, windows, last values, compaction and masks
then needed no change. Adding up variances stably needed one new aggregate, a weighted sum of squares.

## Which buckets are stale

A single mark in time lets one late row spoil everything after it. A list for each series can grow as large as the rollup, and every flush writes the manifest again.
So the manifest lists ranges of time for all series together. The price is that a backfill of one turbine has the whole region's buckets of those times computed again.

A reader computes stale buckets into a memtable of its own, and masks the stored ones. A new rollup is stale everywhere, so filling needs no state of its own.
Finding the buckets of unflushed rows first walked them all, which was a seventh of the profile right after a bulk load. A dense memtable is now taken to reach all buckets in its span.

## Expiry

The first plan deleted raw rows in the commit that seals their buckets. Holding every rewrite's TTL back to the sealed time is simpler, and leaves flushes and compactions as they were.
A bucket whose aggregate fails can never be sealed. Storing NULL for it would hide the error for good, so it stays stale and holds back expiry until its rows are deleted.

## Figures

These are single runs of a one-process server, on twelve cores shared with other work. The table has a year of 50 turbines, with a row every two minutes. Each time is the median of five.

| | ms |
|---|---|
| The farm by day, from 13 million raw rows | 67 |
| The same statement with a ten-minute rollup | 25 |
| By day from the view's 2.6 million rows | 29 to 39 |
| `DELETE` of one turbine's hour; of its year | 33 to 180; 40 to 42 |
| `DELETE` of all turbines' first hours; of their year | 41; 73 |

A `DELETE` now counts rows from the headers of chunks, and decodes times only where two sources overlap. Counting by whole objects was not built, since neighbouring objects nearly always overlap.

`EngineBenchmark` with `-Dtallow.rollup=true` keeps five values of every field for each ten minutes. With the quick compiler that took 62 ns a sample at 1 Hz, and 212 ns with a row every 10 s.
Its hour ends before the last third of the buckets is due. That suggests half a core for the reference load, without the commits. It was not measured on a cluster.

## Is it right?

The model test found one bug. A `DELETE` wholly in expired times masked no raw object, because it took its keys from a scan whose times were empty.

| Planted fault | Model test, of 40 seeds | Simulator, of 7 cases |
|---|---|---|
| A flush marks nothing stale. `tallow check promises` caught this too. | 40 | 7 |
| A correction marks nothing stale | 33 | 3 |
| Raw rows expire before their buckets are sealed | 40 | 3 |
| A `DELETE` spares sealed buckets | 6 | 3 |
| The owner takes rows for sealed buckets | Outside the engine | 1 |
| Sealing ignores unflushed rows | 27 | 0 |
| Sealing ignores a correction that is under way | 16 | 0 |
