# Figures of the fifth release

All runs were made on a 32-core AMD EPYC virtual machine with 128 GB of memory and 80 GB of free disk, which ran nothing else. Outside the first section, each figure is from **one run**.
Runs of the reference load had an hour stored, with `--seed 72 --connections 64`. Except in the first section and the control-room run, a sampling profiler ran in eight or nine of the 100 nodes.

## In turn with 0.4.0

These runs used the command of the next section. Each build loaded an hour once, and its second and third runs resumed that cluster. The idle cluster's files waited in memory, since the disk holds only one.

| Runs 1, 2 and 3 | `fcd0093a` | 0.4.0 |
|---|---|---|
| Busy cores | 9.06, 9.44, 8.84 | 9.90, 10.3, 10.7 |
| Memory, GB | 39.9, 37.3, 37.5 | 47.7, 43.6, 42.7 |
| Disk, GB | 34.7, 38.0, 39.7 | 49.6, 54.8, 50.3 |
| Write, p99 in ms | 50, 35, 32 | 42, 41, 72 |
| A turbine | 26, 26, 25 | 25, 27, 32 |
| A farm | 29, 26, 26 | 20, 23, 29 |
| The largest tenant | 51, 48, 45 | 60, 57, 67 |
| Another tenant | 82, 79, 55 | 56, 61, 72 |
| Schema change | 93, 99, 64 | 61, 73, 86 |
| Blind after a kill, s | 2.59, 2.12, 1.29 | 1.59, 1.59, 2.06 |
| Blind after a stall | 1.60, 1.29, 1.23 | 1.10, 1.19, 1.12 |
| 503s during the faults | 0, 0, 0 | 165, 126, 148 |
| Queries given up, all in the warm-up | 1,781, 336, 464 | 343, 745, 1,229 |
| Processor time taken by other machines, s | 1,252, 4, 2 | 511, 121, 2 |

The ranges overlap for every latency but the largest tenant's. An earlier build had taken 7.86 cores after a longer warm-up. We did not find out whether the warm-up or a later change explains that.

A run of 0.1.0 had only 20 minutes stored and a disturbed machine, and ran out of time before its report. It was blind for 3.2 s after the kill, and 3.7 s after the stall.

## The reference load on 32 cores

```sh
tallow bench fleet --seed 72 --connections 64 --warm-up 75 --duration 40 --changes-at-fault 40 \
    --fault stall:host,kill:host --stall 4 --fault-gap 5
```

| | `bb2eba54` | `bab08f64` | `8b6f3851` |
|---|---|---|---|
| Warm-up; measured, s | 75; 40 | 195; 40 | 60; 20 |
| Outcome | **Failed** | Passed | Passed |
| Loading the history, s | 349 | 344 | 328 |
| Busy cores | 10.1 without the arbiter | 7.86 | 8.79 |
| Of those, storage; disk; gateways; coordinators | 6.16; 1.78; 1.63; 0.54 | 4.34; 1.70; 1.37; 0.37 | 4.89; 1.72; 1.62; 0.46 |
| Memory; disk, GB | | 41.5; 34.9 | 40.5; 34.4 |
| Write, p50 and p99 in ms | | 5.6, 39 | 5.8, 63 |
| Last hour of a turbine | | 2.9, 22 | 3.1, 41 |
| Last hour of a farm | | 2.8, 21 | 3.0, 41 |
| Last hour of the largest tenant | | 9.5, 42 | 9.5, 153 |
| Last hour of another tenant | | 7.7, 45 | 7.5, 119 |
| Schema change | | 29, 116 | 30, 57 |
| Blind after a host's kill, s (probes alone) | | 1.55 (0.31) | 1.56 (0.34) |
| Blind after a host's stall | | 1.35 (0.29) | 1.72 (0.42) |
| False failovers | | 0 | 0 |
| 503s; queries given up, in the whole run | | 337; 924 | 358; 1,233 |
| Processor time taken by other machines, s | 173 | 28 | 419 |

In the first run some queries never ended, with no fault: 3 to 10 a second were given up, and the first probe failed after 120 s.
Commit `be781ff5` then ended a deadlock of scans that start minute totals together, and the hang has not been seen since.

The second build also held switches for experiments on writes. They were flipped during the warm-up and were off afterwards. The third run had the kill before the stall.
It ended with `--counts`, which found 2.5 cores busy with no load, 0.8 of them in storage nodes' workers. That was three minutes after the history was loaded, so it is no figure for a settled cluster.

### Where the time goes

In the second run, scans took 27% of the storage nodes' processor time, and merging runs took 23%. A storage node had 426 MB resident, with a heap of 278 MB.

| Seconds after the fault | Kill, `bab08f64` | Kill, `8b6f3851` | Stall, `bab08f64` | Stall, `8b6f3851` |
|---|---|---|---|---|
| The host's ten leases are revoked | 0.19 to 0.60 | 0.27 to 0.69 | 0.50 | 0.54 |
| The last failover is done | 0.67 | 0.80 | 0.62 | 0.68 |
| The last probe is answered | 1.55 | 1.56 | 1.35 | 1.72 |

So about half of blind time comes after the leader has finished. Forty seconds into the load, the heirs of about 4,100 of the 6,000 regions were cold. Whether that is the cause was not tested.

## On 16 cores

Each run resumed the cluster of the run above. The generator had the other 16 cores. Calm was watched for only 10 s on `bab08f64` and 5 s on `8b6f3851`, where the targets ask for five minutes.

```sh
taskset -c 16-31 tallow bench fleet --seed 72 --pin 0-15 --warm-up 45 --duration 15 --peak --timeline \
    --fault blackout,kill:host,freeze,restarts,hog,surge --calm-limit 90 --fault-gap 5 --surge 45
```

| | Must | `bab08f64` | `8b6f3851` |
|---|---|---|---|
| Busy cores | | 11.1 | 9.2 |
| A start on cold caches: calm after, s | | 33 | 30 |
| Blackout: blind; calm after | 18; 25 | 50.3; 60.2 | 43.4; 48.3 |
| A host is killed and started again | 2; 5 | | 7.4; 14.2 |
| Every node stalls for 10 s: calm after | 4 | | 8.8 |
| Hosts restart 12 s apart: calm after the last | 5 | | **Failed**: not within 90 |
| Other tenants' p99 beside heavy queries | Twice their usual | | 35 times, 2,392 ms |
| False failovers | 0 | 0 | 0 |

The restarts began under two minutes after the blackout. They left some regions blind for 127 s, and at least 17 requests failed after 120 s of retries.
From the fourth host on, the cluster fell further behind with most kills. It caught up 77 s after the last.

That run was cut off by its time limit just after the surge, so the surge has no figure, and no final check of the history was made in either run.
During the surge the cluster took about 3,300 of 3,600 writes and 2,000 of 3,000 queries a second. Its disks had grown from 33 to 69 GB by then.

After the blackout of `bab08f64`, every failover was done within 11 s, but almost nothing was served for 20 s. From 8 to 35 s, the storage nodes' compilers took 3.0 cores, and the median pause for garbage collection was 90 ms.
Replay was only 6% of those nodes' time. From then on, reading rows for scans was the largest part, at 27%.

## Control-room queries

`8b6f3851` on 32 cores, with `--control-room 30 --warm-up 50 --duration 30`, kept 10.5 cores busy. The cluster was still working off the surge's logs.

| | Must, p99 | Queries | p50, ms | p99, ms |
|---|---|---|---|---|
| A farm's ramp rates by minute | 25 | 374 | 4.7 | 37 |
| Its power against its set-points | 25 | 374 | 10 | 45 |
| Its turbines' steepest ramps | 100 | 104 | 22 | 126 |
| The largest tenant's load by grid node | 150 | 48 | 123 | 245 |
| Its power by minute | 150 | 47 | 61 | 500 |
| Writes beside them | | 40,146 | 7.2 | 481 |

This run **failed its check**. In each of the 20 reports that it showed, the tenant's power in the minute of the surge was three times what the generator expected.
It was a mistake to resume that cluster: a surge stores two twins of each farm, and a resumed generator does not know of them. The run should be repeated on a fresh cluster.

## Coordinators under 1,000 hosts of stand-ins

`tallow bench coordinator --storage-per-host 3 --seconds 30`, and the same with `--regions 300000 --table-regions 256`.

| | `490d4fda`, 75,000 regions | `490d4fda`, 300,000 | `8b6f3851`, 75,000 |
|---|---|---|---|
| Creating the tables; with their heirs, s | 21.7; 24.0 | 24.5; 75.5 | 14.4; 19.6 |
| All gateways fetch the catalog, s | 1.95 | 1.69 | 1.34 |
| The leader's cores; its memory, MB | 1.72; 1,554 | 1.95; 1,734 | 1.65; 1,196 |
| Its loop is busy | 30.7% | 37.3% | 30.3% |
| Schema change, p50 and p99 in ms | 19, 72 | 21, 78 | 23, 57 |
| A request that a change affects, p99 | 32 | 51 | 31 |
| Listing nodes; counting regions, ms | 21; 9.5 | 21; 12 | 16; 9.3 |
| One host falls silent; a tenth; the leader's, s | 0.81; 1.79; 0.91 | 0.76; 2.33; 0.91 | 0.71; 1.49; 0.81 |
| The leader is killed, until the backlog is gone | 0.34 | 0.56 | 0.38 |
| All coordinators restart | 5.68 | 5.05 | 5.32 |
| Blackout | 12.2 | 16.2 | 10.1 |
| False failovers | 0 | 0 | 0 |

## The highest load on 16 cores

`e91776d3` ran with `--pin 0-15 --highest 0.25`, in steps of 15 s and with only three minutes stored. p99 was 54 ms at the reference load, 90 ms at 1.25 times that, and 94 ms at 1.5 times.
At 1.75 times it was 5.2 s, while the busy cores fell from 10.0 to 7.5. We do not know what stalled.

## Beside peers

This is one trial of `fcd0093a`, on twelve cores of a machine whose other cores and disk were busy with tests. InfluxDB was left out of ingest.
One process was far slower than three copies at large scans. We suspect its huge pages, and the rests of `LargeScanPacer`, which may take a scan's own workers for other load.

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | VictoriaMetrics | Tallow's lead |
| --- | --- | --- | --- | --- | --- |
| Ingest, wide, million samples/s | 29.4 | 13.5 | 6.34 | 1.33 | 4.64 / 2.13 |
| Ingest, wide, the same a busy core | 9.30 | 4.19 | 1.69 | 0.357 | 5.49 / 2.47 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | VictoriaMetrics | Tallow's lead |
| --- | --- | --- | --- | --- | --- |
| Ingest, many tables, million samples/s | 12.2 | 16.5 | 1.70 | 1.28 | 7.16 / 9.69 |
| Ingest, many tables, the same a busy core | 3.60 | 5.04 | 0.512 | 0.372 | 7.03 / 9.84 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | VictoriaMetrics | Tallow's lead |
| --- | --- | --- | --- | --- | --- |
| Ingest, narrow, million samples/s | 2.30 | 2.62 | 0.897 | 1.23 | 1.87 / 2.13 |
| Ingest, narrow, the same a busy core | 0.712 | 0.797 | 0.267 | 0.339 | 2.10 / 2.35 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | Tallow's lead |
| --- | --- | --- | --- | --- |
| Ingest, TSBS cpu-only, million samples/s | 8.84 | 8.06 | 3.17 | 2.79 / 2.54 |
| Ingest, TSBS cpu-only, the same a busy core | 2.91 | 2.43 | 0.835 | 3.49 / 2.91 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | VictoriaMetrics | InfluxDB | Tallow's lead |
| --- | --- | --- | --- | --- | --- | --- |
| Last values, as written, ms | 3.05 | 2.23 | 0.984 | 59.0 | 386 | 0.322 / 0.442 |
| One turbine, as written, ms | 0.901 | 1.11 | 1.11 | 1.15 | 3.27 | 1.24 / 1.00 |
| One farm, as written, ms | 2.62 | 1.98 | 3.33 | 2.16 | 30.6 | 0.826 / 1.09 |
| Whole fleet, as written, ms | 47.8 | 5.37 | 39.1 | 35.0 | 771 | 0.733 / 6.52 |
| Last values, first time, as written, ms | 45.7 | 20.7 | 1.52 | 53.1 | 245 | 0.033 / 0.074 |
| One farm, first time, as written, ms | 8.08 | 7.26 | 6.27 | 2.48 | 26.6 | 0.307 / 0.342 |
| Whole fleet, first time, as written, ms | 1,099 | 163 | 39.5 | 46.6 | 601 | 0.036 / 0.243 |
| Last values, compacted, ms | 1.09 | 2.77 | 0.885 | 37.0 | 257 | 0.812 / 0.320 |
| One turbine, compacted, ms | 0.783 | 0.951 | 1.05 | 1.81 | 2.59 | 1.34 / 1.11 |
| One farm, compacted, ms | 1.39 | 1.45 | 3.52 | 4.32 | 24.9 | 2.53 / 2.42 |
| Whole fleet, compacted, ms | 38.6 | 4.62 | 52.5 | 44.1 | 558 | 1.14 / 9.54 |
| Last values, first time, compacted, ms | 40.3 | 12.4 | 1.76 | 66.6 | 316 | 0.044 / 0.142 |
| One farm, first time, compacted, ms | 6.40 | 7.02 | 6.54 | 4.56 | 25.5 | 0.712 / 0.650 |
| Whole fleet, first time, compacted, ms | 842 | 197 | 48.9 | 49.9 | 615 | 0.058 / 0.248 |
| Bytes a sample, compacted | 0.861 | 0.861 | 16.3 | 0.672 | 4.93 | 0.780 / 0.781 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | Tallow's lead |
| --- | --- | --- | --- | --- |
| single-groupby-1-1-1, ms | 0.863 | 1.88 | 4.76 | 5.52 / 2.53 |
| single-groupby-1-1-12, ms | 4.92 | 6.30 | 6.09 | 1.24 / 0.967 |
| single-groupby-1-8-1, ms | 1.33 | 2.37 | 5.07 | 3.82 / 2.14 |
| single-groupby-5-1-1, ms | 1.02 | 1.91 | 5.85 | 5.76 / 3.06 |
| single-groupby-5-1-12, ms | 1.53 | 3.01 | 11.8 | 7.74 / 3.94 |
| single-groupby-5-8-1, ms | 1.39 | 2.88 | 7.48 | 5.40 / 2.60 |
| cpu-max-all-1, ms | 1.39 | 2.41 | 12.2 | 8.83 / 5.08 |
| cpu-max-all-8, ms | 2.06 | 4.23 | 31.6 | 15.3 / 7.47 |
| double-groupby-1, ms | 91.3 | 183 | 563 | 6.16 / 3.08 |
| double-groupby-5, ms | 2,028 | 529 | 942 | 0.465 / 1.78 |
| double-groupby-all, ms | 3,945 | 1,279 | 1,623 | 0.411 / 1.27 |
| groupby-orderby-limit, ms | 10.9 | 41.3 | 105 | 9.60 / 2.54 |
| lastpoint, ms | 90.3 | 31.4 | 14.7 | 0.163 / 0.468 |
| high-cpu-1, ms | 1.51 | 2.57 | 3.53 | 2.34 / 1.38 |
| high-cpu-all, ms | 17,254 | 2,315 | 4,067 | 0.236 / 1.76 |
| TSBS cpu-only, the worst | | | | 0.163 / 0.468 |
| TSBS cpu-only, geometric mean | | | | 2.49 / 2.19 |

| Median (range) | Tallow, one process | Tallow, three copies | QuestDB | Tallow's lead |
| --- | --- | --- | --- | --- |
| single-last-loc, ms | 3.38 | 5.02 | 3.32 | 0.980 / 0.661 |
| last-loc, ms | 7.03 | 9.73 | 108 | 15.4 / 11.1 |
| low-fuel, ms | 4.73 | 8.81 | 95.0 | 20.1 / 10.8 |
| high-load, ms | 5.35 | 7.65 | 89.9 | 16.8 / 11.7 |
| stationary-trucks, ms | 7.69 | 9.50 | 7.13 | 0.927 / 0.750 |
| long-driving-sessions, ms | 10.8 | 14.9 | 37.2 | 3.44 / 2.50 |
| long-daily-sessions, ms | 36.8 | 45.5 | 75.6 | 2.05 / 1.66 |
| avg-vs-projected-fuel-consumption, ms | 300 | 384 | 166 | 0.556 / 0.434 |
| avg-daily-driving-duration, ms | 131 | 169 | 299 | 2.28 / 1.78 |
| avg-daily-driving-session, ms | 250 | 193 | 374 | 1.50 / 1.94 |
| avg-load, ms | 67.6 | 72.6 | 147 | 2.17 / 2.02 |
| daily-activity, ms | 187 | 211 | 284 | 1.52 / 1.35 |
| breakdown-frequency, ms | 144 | 184 | 352 | 2.45 / 1.92 |
| TSBS iot, the worst | | | | 0.556 / 0.434 |
| TSBS iot, geometric mean | | | | 2.75 / 2.16 |

## Not measured

The cost of rollups at the reference load, and a settled cluster with no load.
