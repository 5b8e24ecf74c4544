# Figures of the second release

These were measured for 0.2.0, against the targets of that time. Those beside peers, but for TSBS, and those of the features date from 0.1.0.
[Performance](../docs/reference/performance.md) has the current figures.

## The reference load

80 storage nodes, 8 disk nodes, 8 gateways, 6,000 regions, 14 million series, 2 million samples/s, 1,000 queries/s and 300 schema changes a
minute, with at least an hour stored. All nodes and the load generator share one 32-core AMD EPYC virtual
machine with 125 GB and one disk.

The figures come from three runs at commit `69b29f0b`, with nothing else on the machine. Each run restarted one stored cluster and warmed it for two minutes.

```sh
tallow bench fleet --dir D --out H --duration 1 --warm-up 30
tallow cluster up --dir D
tallow bench fleet --cluster D --resume H --out H --warm-up 60 --duration 40 --control-room 30
tallow bench fleet --cluster D --resume H --out H --warm-up 12 --duration 30 --changes-at-fault 40 \
    --fault kill:host,stall:host,kill:leader-host --stall 4 --fault-gap 8
```

### Without faults

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Write acknowledgement, p99 | 20 ms | 10 ms | 49 ms (48-56); p50 6.9 | **Missed** |
| Last hour of a turbine, p99 | 10 ms | 5 ms | 30 ms (26-31); p50 3.4 | **Missed** |
| Last hour of a farm, p99 | 10 ms | 5 ms | 29 ms (25-31); p50 3.6 | **Missed** |
| Last hour of the largest tenant, p99 | 100 ms | 25 ms | 87 ms (86-100); p50 29 | Met, with no room in one run |
| Schema change, p99 | 100 ms | 30 ms | 94 ms (92-97); p50 26 | Met |
| Busy cores | 8 | 5 | 11.5 (11.1-11.6), of which storage nodes take 7.2 | **Missed** |
| Memory | 40 GB | 24 GB | 41.7 GB (41.3-42.9) | **Missed** |
| Disk | 35 GB | 25 GB | 28.4 GB (27.7-29.1) | Met |

The tails depend on idle cores. Two bursts fill every core: the writes on each second's tick, and each query of the largest tenant.
[The journal](cheaper-requests.md) has the profile.

### Blind time

The targets are for the worst of 20 faults, and these are three of each kind. Each met 40 unfinished schema changes, and struck a host with 838 to 1,039
regions, where the average is 750. No node was failed over that had not been struck.

| | Must | Goal | Blind time | p99 of all requests meanwhile | |
|---|---|---|---|---|---|
| A host is killed | 1 s | 0.5 s | 1.40 s (1.40-1.71) | 1.3 to 1.6 s | **Missed** |
| The leader's host is killed | 1 s | 0.5 s | 1.88 s (1.52-2.17) | 1.7 to 2.2 s | **Missed** |
| A host stalls for 4 s | 2 s | 1 s | 1.40 s (1.20-1.44) | 2.5 to 3.4 s | Met |

At a tenth of the load, in one run at `de620e18`, a planned move was blind for 0.02 s. A rolling restart failed no request and was blind for 0.35 s, which
**misses** its 0.25 s. [The journal](heirs.md) says where the time of a failover goes.

### Beside 0.1.0

The two builds took turns on new clusters, three times each, under one generator and with ten minutes stored. The machine's host was busy, most of all in this
build's slowest run.

```sh
tallow bench fleet --build LAUNCHER --stored 600 --warm-up 40 --duration 30 --changes-at-fault 40 \
    --fault kill:storage,kill:host,stall:host,kill:leader-host --stall 4 --fault-gap 3
```

| | `5998af6f` | 0.1.0 |
|---|---|---|
| Blind time, a storage node is killed | 0.50 s (0.42-0.56) | 0.69 s (0.62-0.70) |
| A host is killed | 1.20 s (0.94-1.43) | 2.04 s (1.63-2.37) |
| The leader's host is killed | 1.82 s (1.48-2.18) | 2.87 s (2.74-3.13) |
| A host stalls | 1.37 s (1.20-1.79) | 2.21 s (2.18-2.39) |
| Write, p99 | 44 ms (43-65) | 57 ms (56-64) |
| Turbine query, p99 | 22 ms (19-29) | 49 ms (48-49) |
| Farm query, p99 | 22 ms (20-29) | 39 ms (38-40) |
| Largest tenant's query, p99 | 57 ms (54-104) | 83 ms (74-108) |
| Schema change, p99 | 76 ms (75-98) | 93 ms (74-123) |
| Busy cores | 10.6 (10.5-11.4) | 10.4 (10.1-10.5) |
| Memory | 34.3 GB in each run | 27.7 GB (27.5-29.1) |

### Slow and half cut-off hosts

Each figure is one fault, held for 20 s, so none is a worst of 20. A cell gives the blind time in s, and the p99 in ms of all requests during the fault.
No answer was wrong.

| | One machine | Nine hosts | Nine hosts | Nine hosts, half the load |
|---|---|---|---|---|
| Commit; minutes stored | `7afcc40`; 5 | `36b7e4f`; 4 | `e0b966d`; 3 | `e49d6f0`; 3 |
| Write p99 without faults | 52 | 56 | 70 | 67 |
| Cut from five hosts (must: 3 s) | 0.85; 170 | 0.99; 154 | 1.7; 375 | 1.0; 69 |
| Cut from two | | 0.98; 65 | | 1.0; 75 |
| The leader's host cut from all | **3.5**; 3,500 | | | |
| 300 ms of delay | 3.2; 4,000 | 2.5; 790 | 2.6; 840 | 1.9; 720 |
| The same at the leader | | | 8.8; 4,100 | 4.2; 1,400 |
| 10% packet loss | 0.99; 174 | 1.1; 200 | 1.4; 560 | 1.4; 169 |
| A seventh of the processor | 0.76; 258 | 10.8; 7,700 | 4.4; 2,500 | 1.2; 206 |
| A slow disk | 0.18; 146 | 0.95; 84 | | 1.0; 44 |
| The same at the leader | | 5.2; 1,400 | | |
| The third of three stalled nodes (must: 2 s) | | 1.3; 63 | 0.97; 133 | |
| The third of five stalled hosts (must: 2 s) | 0.73; 3,000 | 1.4; 3,800 | **2.6**; 3,500 | 1.2; 3,600 |
| The fifth | 1.8; 3,100 | **2.4**; 730 | **7.0**; 2,000 | 1.4; 3,200 |
| A host loses power; silently | | 1.9; 530 and 1.5; 5,400 | | |

On one machine the command was `tallow bench fleet --stored 300 --warm-up 50 --hold 20 --fault-gap 3 --fault cut:host,loss:host,starve:host,slow-disk:host,cut:leader-host,series,delay:host`.
The nine hosts are virtual machines with 4 cores, TLS and four storage nodes each, and the faults were [made from outside](../docs/internals/benchmarks.md#many-hosts).
Probes ran once a second there (twice in the third column), so less than that cannot show. The p99 of a stalled host is that of its own gateway's clients.

- **Until p99 is under 100 ms** in every second, a slow host must take at most 15 s. At half the load it took 6.7 s with delay, 14.7 s with delay at the leader,
  5.5 s with a starved host and none with a slow disk. With packet loss it **misses**: a second still passed 100 ms at the end. At the full load that is so of most
  faults, and of the stretches between them too, so the target is **not shown** there.
- **On one machine,** the delayed host had 2,400 regions, fell silent behind the benchmark's wire and was failed over. The cut of the leader's host has not been
  measured since its gateway learned to stand aside sooner (`e49d6f0`).
- **Stalled hosts** get slower as the series goes on, since those that have returned are still empty. The fifth carried 1,200 to 2,100 regions, against a share of about 700.
- **Needless failovers:** none in 30 pauses of 250 ms at the reference load on 16 cores (`7afcc40`), and none in 12 under overload (`e49d6f0`, `--scale 0.2
  --queries 4000` on three shared cores, with 158,000 refusals). On the nine hosts, one sound node lost its lease after a split, for a cause since removed.
- **Restarting all hosts 12 s apart** is too fast under load. In two tries service was out for over 80 s: once from overload, and once because hosts without
  `tallow optimize` took 20 s to start, so that all three coordinators were down together. Use [`roll`](../docs/guides/maintenance.md#restart-without-an-outage).

### A backlog, and a cold start

One run of `tallow bench fleet --scale 0.25 --stored 1900 --backlog --fault cold-start`, on ten cores of a busy machine. Neither has been measured at the full load.

| | Must | Goal | Measured | |
|---|---|---|---|---|
| A tenth of the fleet sends 30 minutes: until it is stored | 60 s | 15 s | 12 s | Met at this size |
| Other tenants' writes meanwhile, p99 | 50 ms | 20 ms | 157 ms | **Missed** |
| Their turbine and farm queries, p99 | 25 ms | 10 ms | 117 ms | **Missed** |
| A cold start, until p99 is under 100 ms | 10 s | 3 s | 22 s | **Missed** |

A cluster that starts cold under load answers late or with 503, and loses nothing.

[Guarantees](../docs/reference/guarantees.md) has the figures for the loss of coordinators, and [Scaling](../docs/reference/scaling.md) those for separate hosts.

## Control-room queries

These are 30 queries a second on top of the reference load, in the three runs above, a minute after a cold start. The nodes then use 14 cores.

| Over the last hour | Target for p99 | p99 | p50 | |
|---|---|---|---|---|
| A farm's ramp rates, by minute | 25 ms | 59 ms (56-231) | 7.2 ms | **Missed** |
| A farm's power against its set-points | 25 ms | 73 ms (71-322) | 13 ms | **Missed** |
| Each of a farm's turbines' steepest ramp between two rows | 25 ms | 365 ms (334-385) | 41 ms | **Missed**: [one node reads every row](whole-series.md) |
| The largest tenant's load by grid node | 150 ms | 352 ms (262-1,044) | 106 ms | **Missed** |
| The largest tenant's power by minute | 150 ms | 136 ms (133-602) | 57 ms | Met in two runs of three |

## Beside peers

These figures are from a 32-core AMD EPYC (Zen 3) virtual machine with 125 GB. Each server has 4 pinned cores. Ingest and queries ran at the
same time, on different halves of the machine, and the databases took turns, three times each:

```sh
tallow bench peers --workload wide,many_tables,narrow --warm-up 4 --duration 5
tallow bench peers --workload queries --warm-up 10 --duration 4
```

Tallow is commit `b864c5a`, whose one process ran small scans [without a change of thread](borrowing-a-loop.md), and `6447cd2` is an earlier one, measured with the same client. The lead is the ratio to the best peer.
VictoriaMetrics does not sync. The host was busy: every database was slower than in [a quieter hour](figures-of-the-first-release.md#in-a-quieter-hour), most by a third or more.
Ingest has not changed measurably since `6447cd2`, and the drop in wide rows is within that commit's range.

| Million samples/s | Tallow | `6447cd2` | QuestDB 9.3.4 | VictoriaMetrics 1.112 | Lead | Must, goal |
|---|---|---|---|---|---|---|
| Wide | 19.1 (17.6-24.3) | 24.0 (10.1-26.9) | 5.05 (1.82-5.45) | 1.13 (0.96-1.14) | 3.8 | 2, 4 |
| Many tables | 18.6 (17.3-20.3) | 18.7 (17.7-20.3) | 1.21 (1.07-1.22) | 1.24 (1.15-1.28) | 15 | 2, 4 |
| Narrow | 4.20 (4.16-4.59) | 4.26 (3.55-4.50) | 1.07 (0.97-1.11) | 0.99 (0.87-1.09) | 3.9 | 2, 4 |
| Wide, three copies | 11.3 (11.1-12.6) | | | | 2.2 | 1, 2 |
| Many tables, three copies | 11.5 (11.1-11.6) | | | | 9.3 | 1, 2 |
| Narrow, three copies | 1.88 (1.71-1.89) | | | | 1.8 | 1, 2 |

| p50 in ms; the lead must be 2, and the goal is 4 | Tallow | `6447cd2` | QuestDB | VictoriaMetrics | Lead |
|---|---|---|---|---|---|
| Last values, as written | 1.25 (0.99-1.29) | 4.60 (4.29-5.63) | 1.77 (1.73-1.88) | 108 (84-108) | 1.4, **missed** |
| Last values, compacted | 1.03 (0.86-1.18) | 2.40 (2.33-3.03) | 1.97 (1.72-2.24) | 43 (41-54) | 1.9, **missed** |
| One turbine, as written | 0.60 (0.58-0.85) | 1.91 (1.61-2.80) | 2.43 (2.20-3.18) | 1.94 (1.66-2.07) | 3.2 |
| One turbine, compacted | 0.66 (0.54-0.74) | 0.86 (0.74-0.89) | 2.79 (2.66-3.43) | 1.14 (1.06-1.73) | 1.7, **missed** |
| One farm, as written | 1.07 (0.95-1.38) | 3.63 (1.89-4.62) | 8.59 (8.29-9.69) | 3.50 (3.43-3.54) | 3.3 |
| One farm, compacted | 1.33 (1.22-1.79) | 1.87 (1.75-2.16) | 8.77 (6.53-9.65) | 2.31 (2.30-3.33) | 1.7, **missed** |
| Whole fleet, as written | 11.7 (10.4-14.4) | 31.1 (13.7-32.6) | 68 (63-76) | 78 (67-80) | 5.8 |
| Whole fleet, compacted | 9.74 (8.71-11.0) | 16.5 (15.8-17.4) | 64 (63-72) | 45 (42-49) | 4.6 |

[The journal](last-values.md) has the profile of the worst miss, and what was tried.

Those queries are repeated, with no writes between them. That is the best case for the index of last values and the per-minute aggregates,
which [earlier scans make](../docs/internals/storage-engine.md) and the peers do without. The first query about a field has neither:

| First time, ms | Tallow | `6447cd2` | QuestDB | VictoriaMetrics | Lead |
|---|---|---|---|---|---|
| Last values, as written | 8.42 (8.15-9.19) | 22.7 (11.9-26.9) | 3.10 (2.77-4.06) | 114 (97-134) | 0.4 |
| Last values, compacted | 4.90 (4.90-4.95) | 7.18 (6.44-7.35) | 2.67 (2.13-2.92) | 70 (61-106) | 0.5 |
| One farm, as written | 3.70 (3.15-3.74) | 4.49 (4.48-7.79) | 11.3 (9.52-12.4) | 4.31 (3.76-4.59) | 1.2 |
| One farm, compacted | 2.09 (2.02-2.35) | 2.77 (2.68-3.15) | 10.1 (8.16-11.2) | 3.42 (2.92-4.66) | 1.6 |
| Whole fleet, as written | 27.4 (26.4-29.9) | 37.1 (22.6-44) | 70 (70-80) | 87 (70-87) | 2.6 |
| Whole fleet, compacted | 31.5 (29.4-33.8) | 27.2 (25.8-29.4) | 75 (71-84) | 50 (48-68) | 1.6 |

After compaction a sample takes **0.477 bytes** in all three runs, against 0.672 (0.670-0.675) in VictoriaMetrics. That is 0.71
times as much, and the goal is 0.8. The values of real turbine data take 0.66 bytes (Marge) and 1.87 bytes (La Haute Borne).

InfluxDB 1.6 ran once, on another and busy machine, and led in nothing: 0.68, 0.72 and 0.46 million samples/s; 264, 2.0, 23 and 760 ms; 4.9 bytes.

## TSBS

```sh
tallow bench peers --only tallow3,questdb,tallow --workload tsbs_cpu,tsbs_iot --hosts 2000 --warm-up 4 --duration 6
tallow bench peers --only tallow3,questdb,tallow --workload tsbs_ingest --warm-up 8 --duration 6
```

Commit `00c4dd25`, on 4 pinned cores of a 32-core AMD EPYC virtual machine whose other cores and disk were busy. The queries' three runs had different seeds. In all
but one run, a second comparison on 4 other cores shared the load's 2 cores. The warm-up is too short for the compilers of eight processes to finish. QuestDB 9.3.4 keeps one copy.
[Benchmarks](../docs/internals/benchmarks.md#tsbs) has the method. 0.1.0 refuses the iot queries, and was not run.

| Lead over QuestDB | Three copies | One process | Must, goal |
|---|---|---|---|
| cpu-only queries, geometric mean | 1.8, **missed** | 3.5 | 3, 6 |
| iot queries, geometric mean | 1.4, **missed** | 2.5, **missed** | 3, 6 |
| The worst query | 0.39, **missed** | 0.89, **missed** | 1, 2 |
| Ingest of 4,000 hosts | 2.2 | 2.3, **missed** | 2, 4 for three copies; 3, 8 for one |

In million samples/s, three copies take 10.9 (8.33-12.3), one process 11.4 (11.1-19.9) and QuestDB 4.88 (4.68-5.40).

| p50 in ms | Three copies | One process | QuestDB | Lead of three copies | Of one process |
|---|---|---|---|---|---|
| single-groupby-1-1-1 | 2.41 (2.22-3.36) | 0.97 (0.74-1.05) | 4.21 (3.38-4.93) | 1.7 | 4.3 |
| single-groupby-1-1-12 | 2.89 (2.50-3.72) | 1.32 (0.83-1.91) | 5.98 (3.78-6.52) | 2.1 | 4.5 |
| single-groupby-1-8-1 | 3.19 (2.51-3.98) | 1.10 (0.90-1.36) | 5.12 (3.85-5.19) | 1.6 | 4.7 |
| single-groupby-5-1-1 | 2.56 (2.01-3.27) | 0.83 (0.81-0.87) | 5.65 (3.86-6.02) | 2.2 | 6.8 |
| single-groupby-5-1-12 | 3.73 (2.92-4.14) | 1.46 (1.11-2.18) | 8.79 (6.72-10.1) | 2.4 | 6.0 |
| single-groupby-5-8-1 | 3.37 (2.79-4.05) | 1.63 (1.19-1.87) | 6.39 (5.07-7.42) | 1.9 | 3.9 |
| cpu-max-all-1 | 3.72 (3.06-3.89) | 1.67 (1.07-2.14) | 7.73 (6.98-9.69) | 2.1 | 4.6 |
| cpu-max-all-8 | 5.88 (5.38-6.14) | 3.69 (2.29-3.71) | 24.2 (22.0-27.8) | 4.1 | 6.6 |
| double-groupby-1 | 72.7 (57.8-73.8) | 53.8 (32.3-110) | 212 (168-236) | 2.9 | 3.9 |
| double-groupby-5 | 209 (205-218) | 165 (151-239) | 280 (245-338) | 1.3 | 1.7 |
| double-groupby-all | 434 (383-486) | 268 (233-305) | 425 (393-467) | **0.98** | 1.6 |
| groupby-orderby-limit | 11.8 (11.1-12.7) | 11.2 (9.92-12.5) | 58.2 (39.6-67.3) | 4.9 | 5.2 |
| lastpoint | 12.8 (12.6-16.6) | 7.25 (6.38-7.70) | 6.47 (6.21-6.66) | **0.51** | **0.89** |
| high-cpu-1 | 3.44 (3.29-4.35) | 1.76 (1.35-1.86) | 5.16 (3.91-5.46) | 1.5 | 2.9 |
| high-cpu-all | 1,832 (1,733-2,196) | 716 (635-937) | 1,663 (1,029-1,730) | **0.91** | 2.3 |
| single-last-loc | 5.85 (5.05-7.59) | 1.95 (1.89-2.46) | 3.32 (2.90-3.40) | **0.57** | 1.7 |
| last-loc | 12.9 (10.9-17.9) | 6.62 (6.06-7.73) | 46.9 (33.5-58.4) | 3.6 | 7.1 |
| low-fuel | 8.14 (7.61-11.0) | 3.45 (3.26-4.21) | 40.7 (39.3-45.6) | 5.0 | 11.8 |
| high-load | 10.6 (10.5-11.2) | 6.27 (5.48-7.49) | 43.7 (39.1-52.8) | 4.1 | 7.0 |
| stationary-trucks | 8.94 (8.36-11.2) | 5.66 (4.06-5.67) | 6.76 (6.53-6.88) | **0.76** | 1.2 |
| long-driving-sessions | 12.6 (12.1-12.7) | 7.72 (5.62-8.66) | 27.0 (18.4-31.9) | 2.1 | 3.5 |
| long-daily-sessions | 31.7 (28.8-45.8) | 22.4 (17.4-23.4) | 47.5 (45.1-51.4) | 1.5 | 2.1 |
| avg-vs-projected-fuel-consumption | 201 (194-269) | 84.4 (82.4-103) | 77.4 (55.1-79.0) | **0.39** | **0.92** |
| avg-daily-driving-duration | 108 (91.1-146) | 61.9 (57.4-62.6) | 123 (116-210) | 1.1 | 2.0 |
| avg-daily-driving-session | 112 (102-112) | 84.5 (70.0-95.4) | 209 (165-259) | 1.9 | 2.5 |
| avg-load | 71.0 (65.5-86.5) | 50.3 (46.1-52.3) | 67.5 (65.3-79.9) | **0.95** | 1.3 |
| daily-activity | 130 (121-130) | 92.9 (84.0-103) | 145 (117-155) | 1.1 | 1.6 |
| breakdown-frequency | 146 (134-153) | 102 (79.4-109) | 146 (143-160) | 1.0 | 1.4 |

The long scans spend a third to a half of their time on entropy decoding, which QuestDB's uncompressed columns do without. In lastpoint the largest part is spelling JSON.
[The journal](skipping-and-tsbs.md) has what was tried.

## Features

`tallow bench features` at commit `b864c5a`, on the same kind of machine as the peers. Server and client share 6 cores, and five such
runs went on at once. The first of three rounds met a busy host. A million rows is the usual size. The command prints more rows than these.

| ms | 10,000 rows | 1 million | 10 million | 10 million at `6447cd2` |
|---|---|---|---|---|
| Write, 1 field | 70 | 472 | 2,400 (2,200-4,500) | 2,800 (2,700-4,800) |
| Write, 1,000 fields (a hundredth of the rows) | 76 | 409 | 3,000 (2,900-4,000) | 2,900 (2,800-4,800) |
| Write, sparse with strings | 113 | 1,700 | 12,700 (10,200-13,300) | 13,600 (13,500-14,900) |
| Write, shuffled backfill | 24 | 420 | 3,400 (3,300-3,400) | 3,600 (3,200-4,000) |
| Write, one line a request (a hundredth) | 133 | 3,000 | 23,500 (20,800-33,400) | 23,500 (23,000-29,200) |
| Prometheus remote write | 154 | 873 | 6,200 (5,200-7,500) | 5,800 (5,500-7,100) |
| INSERT over HTTP (a tenth) | 66 | 489 | 2,100 (1,900-2,400) | 2,900 (2,800-5,500) |
| INSERT over PostgreSQL (a tenth) | 275 | 1,000 | 3,600 (3,500-4,300) | 4,700 (4,400-8,100) |
| One series, over HTTP | 1.0 | 5.2 | 40 (37-41) | 41 (41-84) |
| One series, over PostgreSQL | 0.45 | 1.8 | 16 (13-19) | 18 (17-125) |
| Up to a million rows, over HTTP | 12 | 816 | 1,300 (1,300-1,600) | 1,100 (1,000-1,800) |
| 30 days by day | 1.5 | 7.8 | 45 (40-45) | 42 (36-53) |
| Median | 2.4 | 135 | 1,200 (1,200-1,500) | 1,400 (1,300-2,500) |
| Time-weighted average | 2.6 | 111 | 1,300 (1,200-1,600) | 1,700 (1,400-4,100) |
| Export CSV | 1,800 | 3,200 | 9,700 (9,400-12,700) | 15,800 (15,400-23,400) |
| Import CSV | 1,900 | 4,800 | 25,300 (24,300-25,500) | 34,600 (34,600-38,300) |
| Export line protocol | 1,700 | 2,700 | 9,000 (8,300-10,400) | 11,100 (11,000-13,600) |
| Import line protocol | 1,200 | 2,300 | 10,200 (9,900-11,300) | 11,500 (11,300-12,400) |
| Add and drop a column | 10 | 9.7 | 9.7 (8.8-12) | 20 (19-25) |
| Add and drop 4,000 columns | 65 | 67 | 70 (64-72) | 365 (362-518) |
| Start-up with the data | 2,300 | 2,200 | 2,200 (1,800-3,000) | 2,400 (2,200-3,200) |

The widest gap is CSV import, at 400,000 rows/s where the server takes 3 million. Sparse rows with strings take 780,000 a second.
Four connections that send one line a request get 4,300 a second, each with its sync. Every command spends about 1.2 s on starting, without
`tallow optimize`. Times of queries include the client's decoding.
