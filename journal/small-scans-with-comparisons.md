# Small scans with comparisons

An `INSERT` of 50 rows for ten farms over PostgreSQL's protocol took 13% longer than in 0.4.0. Its profile showed a scan before each write.
A PostgreSQL client cannot see nanoseconds, so the gateway first asks whether a stored time has any.

| Option | Verdict |
|---|---|
| Let each owner check its own rows, as for one farm | Not built. One owner could then refuse the statement after another had stored its part. |
| Note in the catalog that a table has nanoseconds | Not built. A collector's first such write would wait for a schema change. |
| **Run the scan on the node's loop** | Chosen. It reads next to nothing, but went to a worker and back because its filter has a call. Up to eight comparisons of numbers no longer count as calls. |

These are medians in ms. Statements alternated between two one-process servers on the same six cores.

| | 0.4.0 | Now |
|---|---|---|
| 50 rows for ten farms, two runs | 3.39; 2.87 | 3.25; 2.69 |
| 50 rows for one farm | 3.15; 2.71 | 2.69; 2.22 |
| One row | 2.62; 1.98 | 2.19; 1.61 |

Other work on writes went in at the same time, so the gain is not this change's alone.
