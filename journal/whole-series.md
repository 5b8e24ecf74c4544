# Work on whole series

**Problem.** The fleet's power by minute is a sum of each turbine's averages: 3.6 million inner groups for 60 rows, which 0.1.0 refused as too many. A ramp rate needs each
row's neighbour, so a farm's hour sent 1.44 million rows to the gateway, past its memory limit.

**Decision.** A series lives in one region, so a scan can have a second step (`WholeSeries`): inner groups or raw rows, then `lag` and `lead`, a filter, and outer groups.
A slice that spans all of the query's times holds its series whole, and its worker reduces them in batches of 128 KB. Memory then does not grow with the number of series.

| Considered | Why not |
|---|---|
| Finish all inner groups on the node, then group again | One process would hold all 3.6 million. It remains the way for series that a long history cuts by time. |
| Every window function on storage nodes | The sorter and the frames would move below the engine and into the protocol. The ramp, the trapezoid, the meter and the time in a status all need only `lag` or `lead`. |
| Trust that `turbine` alone names a series | Two farms may each have a `t01`. The query must name or fix every tag. |

Last values wait for the scan's end, because a scan up to `now()` may read a series twice. That is harmless to `last`, and would not be to a sum of them.

One process, 15,400 turbines, one hour, p50 on a busy machine:

| Query | On the gateway | Where the series lives |
|---|---|---|
| Power by minute, of 924,000 averages | 104 ms | 19 ms |
| Each turbine's largest step between rows, 1.44 million rows | Refused for memory | 34 ms |

Other windows run on the gateway. It first computed them over all rows at once, which is the refusal above. It now sorts once and takes a few partitions at a time, so a
rolling mean of those 1.44 million rows fits, and takes 330 ms.

**Ramps between raw rows miss their target of 25 ms** on large farms. They cost about 65 ns a row, so 90 ms of processor time for 400 turbines, on the one node that has the farm. No step
dominates: reading and buffering take 35%, the expression 25%, the neighbours 18% and the aggregate 10%. Copying neighbours by ranges cut their share to 5%, but the whole
only from 93 to 90 ms, which is noise; that edit was never committed. Ramps between minutes' means use the [minute summaries](minute-summaries.md), and meet the target.

## The latest row

`DISTINCT ON ... ORDER BY time DESC` already sent one row a series, but read all history to find it: `last(power)` skips nulls, so it also asked for `last(power IS NULL)`,
which the [index of last values](last-values.md) did not know. The index has each field's last time, and a field is null in the last row just when that time is older than the row's.
For 15,400 series, `last()` takes 5.6 ms, `DISTINCT ON` 9.6, `row_number() = 1` 9.1, and a lateral `LIMIT 1` from a table of assets 29. The difference is a sort by name, and the join.

## A small load flattered these queries

`tallow bench fleet --scale 0.15 --control-room 30 --warm-up 40 --duration 60`, with seeds 1 to 3, at commits `76f162d` and `f888ee9`. The 21 nodes and the generator had ten cores
of a machine that was busy with other work. Farms are as large as in the reference load, but the largest tenant has about 2,300 turbines where that has 15,000.

| Over the last hour | Target for p99 | p99 | p50 | |
|---|---|---|---|---|
| A farm's ramp rates, by minute | 25 ms | 14 ms (13-19) | 3.7 ms | Met |
| A farm's power against its set-points | 25 ms | 18 ms (18-32) | 6.4 ms | Met in two runs of three |
| Each of a farm's turbines' steepest ramp between two rows | 25 ms | 153 ms (115-180) | 21 ms | **Missed** |
| The largest tenant's load by grid node | 150 ms | 38 ms (29-56) | 18 ms | Met at this size |
| The largest tenant's power by minute | 150 ms | 45 ms (37-51) | 16 ms | Met at this size |

At the full load, [four of the five miss](figures-of-the-second-release.md#control-room-queries), and the plain farm query's own p99 is already over 25 ms.
