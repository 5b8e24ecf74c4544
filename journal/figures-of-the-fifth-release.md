# Figures of the fifth release

All runs were made on a 32-core AMD EPYC virtual machine with 128 GB of memory and 80 GB of free disk, which ran nothing else. Each figure is from **one run**.
Runs of the reference load had an hour stored, with `--seed 72 --connections 64`. Except in the control-room run, a sampling profiler ran in eight or nine of the 100 nodes.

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

## Not measured

The highest load that 16 cores hold, and the cost of rollups at the reference load.
