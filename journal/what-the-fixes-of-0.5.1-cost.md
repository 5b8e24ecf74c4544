# What the fixes of 0.5.1 cost

0.5.0 and bc60b043 ran in turn on an otherwise idle machine, three times each:

```sh
bin/tallow bench fleet --seed 72 --connections 64 --stored 180 --warm-up 45 --duration 25
```

| | 0.5.0 | bc60b043 |
|---|---|---|
| p99 of a write, ms | 36.6, 35.8, 29.8 | 50.7, 31.1, 33.0 |
| p99 of a farm's query, ms | 11.5, 12.9, 11.6 | 11.7, 12.4, 12.9 |
| p99 of a turbine's query, ms | 11.3, 10.9, 10.7 | 10.4, 11.6, 12.4 |
| Busy cores | 7.64, 7.32, 7.40 | 7.56, 7.90, 8.20 |
| Queries given up | 29, 0, 0 | 8, 0, 14 |

Every answer was right. The median of busy cores rose by 7%, though the ranges overlap. The cause was not sought.
These runs have three minutes stored, and no faults or corrections.

The same was repeated with e2970abf, on a machine whose host was at times busy:

| | 0.5.0 | e2970abf |
|---|---|---|
| p99 of a write, ms | 186, 28.5, 54.5 | 30.2, 56.3, 50.9 |
| p99 of a farm's query, ms | 102, 10.4, 13.2 | 11.6, 14.4, 14.4 |
| p99 of a turbine's query, ms | 93.7, 9.47, 12.4 | 11.0, 12.5, 14.2 |
| Busy cores | 9.27, 6.84, 8.14 | 7.05, 9.92, 7.31 |
| Queries given up | 2,804, 8, 182 | 12, 2, 350 |
| Time that cores waited for the host, s | 1,651, 1, 107 | 4, 36, 211 |

Every answer was right again. The noise is larger than any difference. In the one quiet run of each, the fixes took 3% more cores.

And with c176daf7, a few small fixes before the release:

| | 0.5.0 | c176daf7 |
|---|---|---|
| p99 of a write, ms | 41.0, 30.3, 30.6 | 30.8, 31.1, 33.3 |
| p99 of a farm's query, ms | 11.8, 12.6, 12.4 | 12.4, 12.2, 13.3 |
| p99 of a turbine's query, ms | 11.8, 11.5, 11.1 | 11.1, 10.7, 12.4 |
| Busy cores | 7.70, 7.63, 7.48 | 7.57, 7.50, 7.67 |
| Queries given up | 205, 0, 143 | 32, 19, 263 |
| Time that cores waited for the host, s | 65, 2, 8 | 16, 5, 91 |

Every answer was right, and the ranges overlap in every row.
