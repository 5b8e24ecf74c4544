# Figures of the sixth release

Every run had the reference load on a 32-core AMD EPYC virtual machine, with an hour or more stored and default settings. No answer was wrong, no request failed for good, and no failover was false.

```sh
tallow bench fleet --seed 72 --connections 64 --warm-up 90 --duration 45 --changes-at-fault 40 \
    --fault kill:host,kill:host,kill:host,kill:host,stall:host --stall 4 --fault-gap 5
```

## Which builds were timed

0.5.1 (ea2d7332) took turns with 5f3261a8, three times each, under the latter's generator. Each loaded an hour once and then resumed its cluster, which held up to about 100 minutes. The idle cluster's files waited in memory.

While that ran, [four changes of 5f3261a8 were taken back](the-phases-of-a-kill.md). So the release's code, 2bbc72f8, was timed afterwards: **only twice, on another machine of the same kind, and not in turn with 0.5.1.**
0.1.0 (ba734fe) ran once, on a third. It resumed the hour that it had loaded, and had 75 s of warm-up, 40 s measured and two kills.

| Each run | 0.1.0 | 0.5.1 | 5f3261a8 | 2bbc72f8 |
|---|---|---|---|---|
| Blind after a kill, s: median (range) | 1.54, 1.77 | 1.73 (0.96 to 2.36) | 0.75 (0.60 to 1.37) | 0.82 (0.54 to 1.91) |
| Kills within 1 s | 0 of 2 | 1 of 12 | 10 of 12 | 7 of 8 |
| Blind after a stall | 4.63 | 1.68, 1.82, 2.19 | 0.96, 1.07, 0.96 | 1.30, 0.95 |
| Probes alone | 0.32 to 0.40 | 0.09 to 0.20 | 0.08 to 0.24 | 0.08 to 0.20 |
| Busy cores | 11.2 | 8.99, 9.12, 8.83 | 8.18, 8.72, 8.28 | 8.21, 9.83 |
| Memory, GB | 35.2 | 40.0, 38.3, 37.5 | 40.7, 38.9, 39.0 | 41.1, 36.9 |
| Disk, GB | 26.9 | 35.1, 39.2, 41.6 | 32.8, 35.7, 38.7 | 32.9, 42.6 |
| Write, p50 in ms | 6.0 | 5.8, 5.8, 5.8 | 5.3, 5.9, 5.5 | 5.0, 5.6 |
| Write, p99 | 64 | 31, 35, 35 | 29, 32, 31 | 28, 32 |
| A turbine | 51 | 20, 20, 19 | 19, 20, 20 | 18, 20 |
| A farm | 44 | 18, 18, 18 | 16, 17, 16 | 16, 16 |
| The largest tenant | 163 | 44, 50, 32 | 30, 41, 36 | 37, 47 |
| Another tenant | 123 | 65, 59, 61 | 32, 36, 30 | 30, 40 |
| Schema change | 146 | 63, 58, 64 | 48, 76, 56 | 54, 72 |
| Refusals after the warm-up | Not counted | 0, 1, 0 | 0, 0, 0 | 0, 0 |
| Queries given up, all in the warm-up | 3,544 in the whole run | 758, 537, 750 | 1,889, 595, 174 | 1,598, 569 |
| Loading the hour, s | 709 | 416 | 294 | 316 |
| The cores waited for their host, s | 16 | 448, 3, 2 | 4, 2, 1 | 281, 4 |

| Each kill, s | First run | Second | Third |
|---|---|---|---|
| 0.5.1 | 1.68, 0.96, 1.99, 1.87 | 1.08, 1.54, 1.78, 2.34 | 1.30, 1.42, 2.36, 2.02 |
| 5f3261a8 | 1.09, 0.60, 0.68, 0.67 | 0.78, 0.76, 0.68, 0.88 | 0.73, 0.74, 1.37, 0.95 |
| 2bbc72f8 | 0.86, 0.83, 0.54, 1.91 | 0.96, 0.81, 0.71, 0.82 | |

## What they show

- **A killed host is usually blind for half as long as in 0.5.1,** but the target is for the worst kill, and that is missed. We do not know why one took 1.91 s. Its run had a disturbed host.
- **The steady tails are like 0.5.1's,** or a little better. The earlier finding that they were worse did not come back once [the probes were left out](where-the-time-goes.md#the-probes-were-in-the-steady-figures).
- **No gain in cores can be claimed for the release.** Its second run took more than any of 0.5.1's. That run followed the first one's faults at once, with 43 GB on disk, whereas the runs in turn first loaded the minutes that they had missed. We did not check whether that is the cause.
- **[The traced runs](where-the-time-goes.md) were slower,** at 1.3 s for a kill. They had an older build, a log line for each opening and a sampler, and we did not tell these apart. So their phases probably overstate the release's.
- A cold start under the whole load is still an overload, in which queries are given up.
