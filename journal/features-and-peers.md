# Features and peers, for the third release

All on four cores of a machine whose load average was 10 to 100. The same build differed by a factor of two between runs, so small gains show only when both builds take turns in one JVM.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Bare loops for arithmetic, one gather for neighbours, aggregates by runs; not measured apart | The steepest ramps of 400 turbines, quick compiler | 111 ms | 59 ms; with both compilers 72 and 68 |
| Known keys are checked a column at a time | `DISTINCT` of two fields over 10 million rows, warm | 953 ms | 431 ms |
| A list of tags is searched without library calls, and a join's distinct tags without a constant for each row | 15,000 turbines' load by grid node, quick compiler | 104 ms | 70 ms |
| `LIKE` is compiled without streams | Their power by minute | 58 ms | 68 ms: no gain to be seen |
| Short integers and short tags in one step | From text to batch, a line of TSBS's; a narrow one | 857 ns; 151 | 601 ns; 139 |
| Less inlining for one process too | TSBS's ingest, million samples/s, two runs | 9.0, 9.2 | 12.2, 10.3 |

**The compiler was the largest cost of a lone server:** 47 of its 95 seconds of processor time while it loaded and answered TSBS's iot queries. With less inlining all 13 were faster in one pair of runs, by 2 to 35%.
It has a price. The parser alone seemed 10 to 20% slower once warm, and the whole fleet's sums took 8.9 ms against 7.2. After 28 s of narrow ingest the two were level (5.8 and 6.2 million samples/s, against 5.3 and 6.6), and small queries differed only by noise.

## Left as they were

| | What the profile showed |
|---|---|
| One farm on several cores | Its scan already spreads: the steepest ramps kept about three of four cores busy. A node of a crowded machine is told that it has two. |
| A median | A warm one takes 0.45 s, of which the sort is a quarter. The benchmark times the first. |
| CSV import | Three passes, each limited by one thread, and no step over a tenth |
| Sparse rows | A flush asks each series for all 302 fields, of which it has three: under a tenth of the server |
| Bytes a sample | They rose from 0.477 when flushes began to store minutes. A full compaction could drop those, but a failover would then make them again, only to mend a figure. |
| The first query of last values | Not profiled again |

**Not yet explained.** With 250 trucks, the long iot scans of one process took either 13 to 39 ms or 67 to 100, and the fuel query 124 or 353, where twice the trucks had taken 101. The guess is that
their rows were still in memtables, where each is a cache miss on its series' chain; `SeriesRows.collect` was the largest part of those scans at 500 trucks. That is the worst gap left.

## TSBS

With the command in [performance](figures-of-the-third-release.md#tsbs). The lead is that of one process, and then of three copies.

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | Tallow's lead |
|---|---|---|---|---|
| single-groupby-1-1-1, ms | 1.39 (1.29-1.57) | 3.47 (3.13-3.72) | 5.57 (5.00-5.59) | 4.01 / 1.60 |
| single-groupby-1-1-12, ms | 1.74 (1.57-1.76) | 3.85 (3.63-4.12) | 7.08 (5.60-7.83) | 4.08 / 1.84 |
| single-groupby-1-8-1, ms | 1.44 (1.36-1.52) | 4.19 (3.97-4.26) | 6.07 (5.59-6.13) | 4.23 / 1.45 |
| single-groupby-5-1-1, ms | 1.08 (0.900-1.09) | 3.22 (2.99-3.22) | 5.94 (5.19-6.23) | 5.53 / 1.84 |
| single-groupby-5-1-12, ms | 1.90 (1.65-2.46) | 4.39 (3.92-4.41) | 10.3 (10.3-10.5) | 5.43 / 2.35 |
| single-groupby-5-8-1, ms | 1.63 (1.45-2.17) | 4.16 (3.33-4.33) | 7.67 (7.06-8.44) | 4.72 / 1.84 |
| cpu-max-all-1, ms | 2.00 (1.71-2.14) | 3.70 (3.04-3.86) | 9.56 (8.99-9.79) | 4.79 / 2.58 |
| cpu-max-all-8, ms | 2.80 (2.65-3.42) | 5.86 (5.68-6.64) | 27.0 (25.7-27.0) | 9.63 / 4.60 |
| double-groupby-1, ms | 22.6 (22.2-25.3) | 35.3 (35.3-43.5) | 110 (107-112) | 4.87 / 3.12 |
| double-groupby-5, ms | 94.0 (79.1-94.1) | 135 (131-136) | 203 (188-208) | 2.16 / 1.50 |
| double-groupby-all, ms | 169 (160-177) | 211 (211-230) | 267 (259-288) | 1.58 / 1.26 |
| groupby-orderby-limit, ms | 7.50 (7.50-7.65) | 10.2 (8.31-10.8) | 56.5 (36.9-71.0) | 7.53 / 5.56 |
| lastpoint, ms | 5.23 (4.90-5.67) | 10.3 (9.53-10.5) | 6.03 (5.93-6.28) | 1.15 / 0.587 |
| high-cpu-1, ms | 2.26 (2.22-2.80) | 4.43 (3.42-4.51) | 3.98 (3.31-4.08) | 1.76 / 0.899 |
| high-cpu-all, ms | 486 (468-563) | 1,555 (1,339-1,657) | 985 (732-1,016) | 2.03 / 0.633 |
| single-last-loc, ms | 3.41 (2.51-3.81) | 7.83 (7.71-10.3) | 3.21 (2.85-3.91) | 0.940 / 0.409 |
| last-loc, ms | 6.54 (5.98-6.61) | 10.5 (10.1-11.0) | 28.5 (26.3-30.6) | 4.36 / 2.72 |
| low-fuel, ms | 4.22 (3.88-4.45) | 9.67 (9.19-11.1) | 28.9 (25.9-31.6) | 6.85 / 2.99 |
| high-load, ms | 5.84 (5.62-7.89) | 9.63 (9.42-10.2) | 23.7 (22.4-30.3) | 4.06 / 2.46 |
| stationary-trucks, ms | 6.26 (4.60-13.5) | 9.82 (9.58-11.2) | 7.07 (6.85-7.75) | 1.13 / 0.720 |
| long-driving-sessions, ms | 15.5 (15.4-18.0) | 12.5 (11.7-12.8) | 18.4 (16.1-23.5) | 1.19 / 1.47 |
| long-daily-sessions, ms | 43.5 (42.1-53.6) | 32.1 (22.9-39.1) | 38.1 (32.9-42.1) | 0.877 / 1.19 |
| avg-vs-projected-fuel-consumption, ms | 353 (124-363) | 125 (79.4-134) | 54.6 (45.0-87.4) | 0.155 / 0.438 |
| avg-daily-driving-duration, ms | 61.5 (54.4-62.6) | 91.8 (46.2-99.8) | 96.6 (95.7-111) | 1.57 / 1.05 |
| avg-daily-driving-session, ms | 79.2 (69.6-94.0) | 115 (62.0-119) | 124 (120-136) | 1.57 / 1.08 |
| avg-load, ms | 66.6 (13.3-67.1) | 93.9 (93.6-97.2) | 56.6 (55.9-57.5) | 0.849 / 0.602 |
| daily-activity, ms | 98.9 (34.1-113) | 133 (118-134) | 98.1 (95.1-109) | 0.993 / 0.736 |
| breakdown-frequency, ms | 99.9 (38.8-102) | 135 (115-138) | 109 (103-138) | 1.09 / 0.806 |
