# Figures of the third release

A figure is the median of three runs, with their range, unless it says otherwise. 0.3.0 and 0.2.0 took turns on a 32-core AMD EPYC virtual machine, under the reference load. The targets are those of that time.

## At peak

The same load, with the nodes on 16 of the machine's cores, which they keep 61 to 69% busy. This is commit `881aa18f`. Each cell lists its runs, in seconds.
[Calm](../docs/internals/benchmarks.md#at-peak) needs a p99 under 100 ms, which both builds pass now and then without any fault. So the times until calm are rough, and "caught up" says more.

```sh
taskset -c 16-31 tallow bench fleet --build LAUNCHER --seed N --pin 0-15 --peak --stored 180 --warm-up 45 --duration 15 \
    --calm-limit 50 --fault-gap 5 --surge 20 --fault kill:host,freeze,surge,hog,blackout
```

| | Must | 0.3.0 | 0.2.0 | |
|---|---|---|---|---|
| The load starts on cold nodes: calm after | | 10, 14, 17 | 18, 29, 14 | |
| A host is killed: blind | 2 | 2.7, 3.0, 2.2 | 2.5, 1.7, 1.6 | **Missed** |
| Caught up after | | 11, 15, 12 | 14, 11, 10 | |
| Calm after | 5 | 18, 22, 25 | 43, 11, 11 | **Missed** |
| The longest wait | | 8.2, 14, 12 | 5.7, 3.1, 6.4 | |
| Every node stalls for 10 s: blind after the wake | | 9.6, 9.6, 8.8 | 8.0, 7.4, 6.6 | |
| Calm after | 4 | 11, 13, 13 | 11, 11, 11 | **Missed** |
| Three times the load for 20 s: share of capacity served | 90% | 91, 93, 92% | 93, 90, 94% | Met, though the target is for a minute |
| Calm after | 10 | 30, 27 and a relapse, 23 | 18, 17, 19 | **Missed** |
| One tenant's heavy queries: the others' p99 against their usual | 2 times | 14 times, in one run | 15 and 18 times | **Missed** |
| Failovers of nodes that were not struck | 0 | 0 | 0 | Met |

**On one machine, 0.3.0 recovers from these no sooner than 0.2.0, and from some later.** Each run was cut off after 315 s, before its check of the whole history.
None got through the blackout, which has runs of its own below. The backlog, the split, five minutes of calm and the highest load that recovers have not been measured.

### A blackout

Three runs of `8a45707b` alone, on a busy host, with `--stored 120 --warm-up 35 --duration 10 --calm-limit 130 --fault-gap 3 --fault blackout,freeze`, each for at most 225 s.

| In seconds | Must | 66% busy | 69% busy | 84% busy | |
|---|---|---|---|---|---|
| The load starts on cold nodes: calm after | | 19 | 42 | Not in 130; caught up after 54 | |
| Every process is killed: blind | | 80 | 73 | | |
| Calm after | 30 | 96 | 86 | Still behind when the run ended, about 40 s in | **Missed** |
| Then every node stalls for 10 s: calm after | 4 | 13 | 7.6 | | **Missed** |

Only the second run reached its check of the whole history, which passed. A fourth, with three minutes stored, never recovered, and led to [a limit on log reads](one-door.md#recovery-needs-its-own-door).
With that (`791a3f37`), two runs at 70% took `--stored 180 --calm-under 250`. One was blind for 50 s and calm after 68 s. The other, beside much more outside work, was blind for 99 s, and
a quarter of its collectors were still behind after 150 s. Neither gave a wrong answer. **Recovery from a blackout is not yet dependable on such a machine.**

### On nine hosts

Nine 4-core virtual machines with TLS, 40 to 50% busy at 1.5 million samples/s, with [faults from outside](../docs/internals/benchmarks.md#many-hosts) (`--peak --scale 0.75 --stored 600`).
These are single runs of several builds before `881aa18f`.

| | Must | Measured | |
|---|---|---|---|
| All hosts lose power: caught up after; calm after | Calm in 30 s | 24, 51, 41 and 36 s; 49, 61, 47 and 52 s | **Missed** |
| Hosts lose power and start 12 s apart: blind; calm after the last | 2 s; 5 s | 0.8 to 3.3 s; 16 s. No needless failover. | **Missed** |
| `cluster roll` of one host | No failed request | None | Met |

Three of those blackouts struck one cluster. They made one needless failover, and none of 1,179,504 answers was wrong. On such hosts, 0.2.0 never calmed down after restarts 12 s apart.

## On four cores of a busy machine

These are of `ed2dca4b`. The machine's other cores and its disk were busy, with a load average of 50 to 70, and repeats differ by up to a factor of two.

### Control-room queries

One run of 35 s at a thirtieth of the fleet, with an hour stored. The 13 nodes and the generator shared the four cores. The full load has not been run since 0.2.0, which [missed all five](figures-of-the-second-release.md#control-room-queries) in at least one run.

```sh
tallow bench fleet --scale 0.03 --storage 5 --gateways 1 --control-room 15 --queries 4000 --warm-up 35 --duration 35
```

| Over the last hour, ms | p50 | p99 | Must | |
|---|---|---|---|---|
| A farm's ramp rates, by minute | 5.7 | 20 | 25 | Met at this size |
| A farm's power against its set-points | 10 | 32 | 25 | **Missed** |
| Each of a farm's turbines' steepest ramp between two rows | 31 | 229, the slowest of 42 | 100 | **Missed** |
| The largest tenant's load by grid node | 14 | 31 | 150 | Not shown: this tenant is far smaller |
| The largest tenant's power by minute | 14 | 21 | 150 | The same |

### Beside peers

The lead is over the better of QuestDB 9.3.4 and VictoriaMetrics 1.112, which keep one copy. Acknowledgements are synced, and Tallow's single copy has since gained a second sync. For ingest, `tallow bench peers --duration 6` had three more cores for its load.

| Million samples/s | One process | Three copies | Best peer | Lead; must be 3 | With three copies; must be 2 |
|---|---|---|---|---|---|
| Wide | 13.5 (13.2-15.1) | 10.5 (10.0-13.7) | 4.62 (4.58-5.27) | 2.9, **missed** | 2.3 |
| Many tables, one run of 4 s | 10.2 | 9.65 | 1.46 | 7.0 | 6.6 |
| Narrow; the peer's two runs came later | 3.90 (3.78-4.30) | 1.54 (1.37-1.95) | 1.05 (0.93-1.17) | 3.7 | 1.5, **missed** |
| TSBS | 13.2 (12.5-15.4) | 5.54 (4.71-6.39) | 2.87 (2.41-2.90) | 4.6 | 1.9, **missed** |

For queries the client shared the servers' cores: `tallow bench peers --workload queries --warm-up 6 --duration 4`. Leads in bold are missed.

| One process, p50 in ms | As written | Lead | Compacted | Lead | Must |
|---|---|---|---|---|---|
| Last values | 3.38 (1.74-4.29) | **0.64** | 1.23 (1.06-2.22) | **1.6** | 2 |
| One turbine | 1.64 (0.86-2.66) | **0.92** | 1.07 (1.04-2.09) | **1.3** | 2 |
| One farm | 2.24 (1.69-2.94) | **1.4** | 1.80 (1.62-2.51) | **1.6** | 2 |
| The whole fleet | 9.67 (9.10-19.6) | 6.1 | 9.07 (8.83-9.12) | 4.6 | 2 |
| Last values, the first time | 13.9 (13.8-22.3) | **0.23** | 6.85 (6.49-7.16) | **0.31** | 1 |
| One farm, the first time | 5.84 (5.01-7.56) | **0.63** | 4.05 (4.05-4.15) | **0.94** | 1 |
| The whole fleet, the first time | 36.4 (32.3-50.2) | 1.9 | 27.6 (27.1-28.8) | 1.8 | 1 |

After compaction a sample takes 0.560 bytes, which is 0.84 of VictoriaMetrics' 0.670 and **misses** the 0.75. That includes the
[per-minute aggregates](../docs/internals/storage-engine.md) of the seven fields that were queried. They cover the last hour, which here is all the data.

### TSBS

`tallow bench peers --workload tsbs_cpu,tsbs_iot --hosts 1000 --warm-up 4 --duration 6`, with the client on the servers' cores. [The journal](features-and-peers.md#tsbs) has all 28 queries.

| Lead over QuestDB | One process | Must | Three copies | Must |
|---|---|---|---|---|
| cpu-only queries, geometric mean | 3.6 | 3 | 1.75, **missed** | 2 |
| iot queries, geometric mean | 1.3, **missed** | 3 | 1.05, **missed** | 2 |
| The worst cpu-only query | 1.15 | 1 | 0.59, **missed** | 1 |
| The worst iot query | 0.16, **missed** | 1 | 0.41, **missed** | 1 |

### Features

`tallow bench features --rows 10000000`, three runs, with server and client on the same cores. A slow query is timed only once in a run, and so is cold.

| 10 million rows | Seconds |
|---|---|
| Write sparse rows with strings | 16 (16-16) |
| One series | 0.035 (0.02-0.1) |
| 30 days by day | 0.03 (0.018-0.041) |
| A median | 1.3 (0.24-1.4) |
| `SELECT DISTINCT` of two fields, 160,000 rows | 0.37 (0.23-1.5) |
| Sort all rows by time | 2.4 (1.6-3) |
| Sort all rows by series | 3.2 (2.7-3.4) |
| Export CSV | 12 (6.9-15) |
| Import CSV | 29 (17-33) |

## Last measured on an earlier release

None of these has been measured on 0.3.0. [The journal](figures-of-the-second-release.md) has each one's command, range and conditions.
All ran on 32-core AMD EPYC virtual machines, unless they say otherwise.

| During the work on 0.2.0 | Must | Measured | |
|---|---|---|---|
| Memory and disk with an hour stored (`69b29f0b`) | 36 GB, 35 GB | 41.7 GB, 28.4 GB | Memory **missed** |
| A planned move; a rolling restart. One run at a tenth of the load (`de620e18`). | 0.25 s | 0.02 s; 0.35 s | The restart **missed** |
| A host is cut from two or five others, four runs on one machine or nine hosts | 2 s | 0.85 to 1.7 s | Met |
| The leader's host is cut from all, one run (`7afcc40`) | 2 s | 3.5 s | **Missed** |
| The third and fifth of five stalled hosts, the same four runs | 2 s | 0.73 to 7.0 s | **Missed** |
| A slow host, until p99 is under 100 ms. One run on nine hosts at half the load (`e49d6f0`). | 15 s | Up to 14.7 s | **Missed** with packet loss, and not shown at the full load |
| A tenth of the fleet sends 30 minutes. One run at a quarter of the load. | 60 s | 12 s | Met at this size |
