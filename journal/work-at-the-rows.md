# Work goes to the rows

**Problem.** For a whole tenant, joins, medians, filled gaps and windows by turbine brought millions of rows to one gateway. They took 4 to 10 s or were refused.

| Work | Chosen | Rejected, unbuilt |
|---|---|---|
| A join with a small table | A lookup expression that carries the table, sorted. Scans, filters and minute summaries need no change, and a series' rows share one binary search. | A join step in the engine; a hash index, which every node would build for every scan |
| A join that gives a row several partners | It stays on the gateway | |
| Exact percentiles | An aggregate that gathers a series' values, finished in batches on its owner | Sending the values, which is 86 MB for this tenant |
| `PARTITION BY turbine` without the farm | Ask the last values which names repeat, and bring only those to the gateway. Ask again afterwards, in case a write has repeated another. | [Trusting the names](whole-series.md) |
| Filled gaps under an aggregate | The gateway's code, moved to where both can run it | |

Grouping before a join sends no table, so it still comes first for one farm, and for groups without a time.

## Result

15,000 turbines with 10.8 million rows, on four storage nodes and 8 GB in all. Each figure is the third of three tries, on a machine whose load was over 100. 0.4.0 was not run beside it.
The first run followed the load, and the second a restart with gap filling added.

| Query | Processor time in s: first run, second | Elapsed s |
|---|---|---|
| One plain pass, `sum(power * power)` | 2.67, 0.74 | 1.11, 0.47 |
| Power by grid node and minute | 0.35, 0.46 | 0.22, 0.37 |
| Capacity factor | 1.89, 0.95 | 0.52, 0.74 |
| Over the set-point, as-of | 2.68, 1.32 | 0.78, 1.08 |
| Lost against the power curve | 2.77, 1.03 | 0.63, 0.72 |
| Each turbine's time-weighted mean | 1.82, 0.43 | 0.67, 0.29 |
| Each turbine's median | 3.79, 1.03 | 1.67, 0.70 |
| Energy by `lag`; by turbine alone | 3.26, 1.68; 2.56, 1.35 | 1.14, 0.83; 1.01, 0.84 |
| Gap-filled total | Refused, 0.36 | 0.16 |
| `integral` by grid node and minute | 4.19, 4.02 | 1.32, 2.03 |
| Each farm's median | Refused | |

The target is three times the plain pass. **The integral by minute misses it** in the second run. It makes 900,000 spans, and was not profiled. **A farm's median is refused** at this gateway's 323 MB,
since its groups span series and nothing spills to disk yet. One row a second was not tried.

## Plain loops

Lookups by a number, conjunctions and `floor` then became loops without calls, and spans were no longer packed as texts. The same rows were flushed, and all nodes shared two cores, with the quick compiler only.
Each figure is the least of five tries. The last column has one row a second, which is 54 million, a later build and the second of two tries.

| Processor time, s | Before | After | At one row a second |
|---|---|---|---|
| One plain pass | 0.15 | 0.14 | 1.6 |
| Over the set-point | 0.98 | 0.40 | 3.5 |
| Lost against the power curve | 1.12 | 0.59 | 6.0 |
| `integral` by grid node and minute | 0.70 | 0.56 | 2.5 |
| Energy by `lag` | 0.66 | 0.70 | 8.2 |
| Each turbine's median | 0.30 | 0.30 | 3.0 |
| [Each farm's median](percentiles-in-two-scans.md) | 0.48 | 0.52 | 6.5 |

At one row a second, **the power curve, `lag` and a farm's median miss three times the plain pass**, at 3.7, 5.1 and 4.0. After a restart that median took 2.7 times. Each farm's median by minute took 17 times.
A rolling mean still runs on the gateway. It spilled to disk, and passed the 60 s limit on those two cores.
