# Years of history, and what rollups cost

The targets for age had been measured only in one process. `tallow bench age` compares two clusters of three storage nodes, each with 80 turbines in four regions.
Both runs below are single ones. The first shared its cores with much other work, and the second had twelve to itself.

| Median, in ms | A day | Five years | A day | Two years, `--step 600 --faults 1` |
|---|---|---|---|---|
| A farm's last hour by minute | 6.5 | 6.5 | 6.4 | 6.3 |
| A turbine's last hour | 6.5 | 5.4 | 6.8 | 6.6 |
| Last values, with no range | 9.0 | 7.8 | 5.9 | 5.8 |
| `LIMIT 10` | 10.3 | 10.8 | 5.8 | 5.9 |
| Failover | 175 | 117 | 342 | 147 |
| Restart | 12,156 | 13,680 | 8,802 | 8,964 |
| A farm's year by day, from the rollup | | 73 | | 37 |
| `DELETE` of a turbine's hour; of its year | | 430; 429 | | 113; 99 |

## Rollups of the reference load

The target is one more core. It has not been shown. Each try ran `tallow bench fleet --scale 0.025` twice at once, with and without `--rollups`, with the quick compiler.

| Run | Cores without | With | Why it does not settle the question |
|---|---|---|---|
| 600 s on a crowded machine | 0.411 | 0.416 | Background work rests while cores are crowded. In a repeat, `system.rollups` showed no bucket stored for seven minutes. |
| 180 s on twelve cores | 0.583 | 0.609 | It is under a third of a cycle, and nine tenths of the due buckets were stored before it began. |

Forty times the second difference is 1.04 cores, but a difference of 4% is within the noise. With 119 views, the three coordinators together took 0.2 GB more in both runs.

A third pair had `--scale 0.08` and seven storage nodes each, and ran for 600 s on six cores: 0.768 cores without rollups, and 0.861 with them. That is 1.16 cores at the full load.
But the views were still filling when it began, and by their bytes it stored two and a half times the buckets that ten minutes bring. So the steady cost is lower, by an amount that was not measured.
The p99 of schema changes rose from 52 to 99 ms.
