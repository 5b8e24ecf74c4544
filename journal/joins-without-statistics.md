# Joins without statistics

**Problem.** 0.1.0 refused 23 of 30 everyday control-room statements. They join a huge table of readings to a small one, and what matters is that
the small side's keys and times reach the scan of the huge one. A usual planner picks sides by statistics. Tallow has none, and tables change 300 times a minute.

**Decision.** Plan in stages. A rough guess (`Sizes`) says which side to read first. Its rows then replace it in the query, and all rewrites run again,
now on constants. One mechanism gives:

| The rows that were read | Become |
|---|---|
| One row | Constants, so `time = (SELECT max(time) ...)` is a time range |
| Some tags and times | Filters of the other side's scan |
| The right side of `IN` | A list, so no join is left between an aggregate and its scan |
| Up to 24 set-points of an as-of join | A `CASE` in the scan |

A wrong guess costs at most 100,000 rows: a side that streams is given up there, and the other is tried. A side that is grouped cannot be given up.
Filters that a running join sends to its scan were not built, since they cannot remove the join.

The price is a round trip for each stage, and planning that grows with the cube of the joins: 100 of them take 2 to 4 s. So rewriting is a step of the run, which can
be cancelled and moves to a worker. Queries with only filters, groups and sorts skip it.

| Parsing, binding, planning and finishing, best of 12 rounds of 10,000 | 0.1.0 | New parser (f017a8c) | With the planner |
|---|---|---|---|
| A farm's last values | 11.8 µs | 9.2 | 11.3 |
| A turbine's averages | 14.1 µs | 11.5 | 16.3 |
| A turbine's rows | 9.7 µs | 7.3 | 9.4 |

These are one thread's processor times against a table of one row in memory, on a busy machine. A whole small query takes over a hundred times as long.

## What measuring changed

One process, a farm of 400 turbines at 1 Hz (1.44 million rows) and 15,000 other turbines, p50 on a busy machine:

| Query | First | Then | Change |
|---|---|---|---|
| Samples above the set-point in force | 313 ms | 50, then 22 ms | The `CASE`; then without its test of the farm, which the scan had made already |
| Load by grid node and minute | Past the memory limit | 290 ms | A table without time was guessed at 10,000 rows a series, so the 900,000 groups were held |
| Load by grid node | 25 ms | 42 ms | The same change. A list of 300 farms cuts the scan into slices too small for the index of last values. It was kept, since a list usually spares most of a table. |

## Is it right?

`RandomRelations` nests joins, subqueries, set operations and windows, and compares the answers with PostgreSQL's. We expected wrong answers from the rewrites.
Its first 7,000 queries found none, but four never ended: an empty side became `FALSE` on rows that were known already, which made them a stage again.
Its other differences were its own fault, as when it ordered `string_agg` by a key that a join had repeated.

PostgreSQL's regression files for joins, subqueries, windows, unions, grouping sets and `WITH` found what it could not. 1,127 statements agreed, and 301 were refused,
mostly for their types, rows as values and functions of their own. Of the 54 that differed, most depended on the order of equal rows or on `now()`. Two kinds were faults:

- A subquery's columns are written out where they are used. Two names for one value, or a constant, were then one key to `GROUPING SETS`.
- `RANGE` with an infinite offset. It is now refused.

Some were PostgreSQL 15's own: under `GROUPING SETS` it can lose track of which key is null in `HAVING`, `DISTINCT ON` and `ORDER BY`.
The random queries found another: with `ROWS BETWEEN 1 FOLLOWING ... EXCLUDE TIES`, its `first_value` can take the current row, which its own `array_agg` leaves out of the frame.

**Several tables, one moment (S5).** Every version that a plan names was committed before the statement began, and a region confirms each before a row leaves. So all were
current at the first confirmation. The checker's `TablePair` found 6 violations in one seed when later scans were made to accept any newer version. A first attempt at
that fault changed nothing, since it touched only a second scan of the same table.
