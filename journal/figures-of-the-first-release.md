# Figures of the first release

These were measured for 0.1.0, against the targets of that time, on a reference load whose farms were all alike. They are the only runs so far with 20 faults of each kind.
"The baseline" is commit `8d5165c`, the first that ran the whole job.

## The reference load

Commit `67ffd45`, with an hour stored, on one 32-core AMD EPYC virtual machine.

### Without faults

`tallow bench fleet --warm-up 45 --duration 90`, resumed three times on one cluster that had run for at least ten minutes (the first with a longer warm-up). Nothing else ran on the machine.

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Write acknowledgement, p99 | 50 ms | 10 ms | 37 ms (36-44); p50 4.1 | Met |
| Last hour of a turbine, p99 | 20 ms | 5 ms | 15.9 ms (13.5-19.1); p50 2.8 | Met |
| Last hour of a farm, p99 | 20 ms | 5 ms | 16.8 ms (14.2-20.0); p50 3.0 | Met, with no room in one run |
| Last hour of the largest tenant, p99 | 250 ms | 100 ms | 52 ms (40-55); p50 20 | Goal met |
| Schema change, p99 | 250 ms | 50 ms | 88 ms (87-161); p50 19 | Met |
| Busy cores | 16 | 8 | 10.9 (10.1-11.5) | Met |
| Memory | 64 GB | 32 GB | 34.5 GB (34.2-34.7) | Met |
| Disk | 50 GB | 30 GB | 33 GB (33-40); 47 two minutes after loading the history | Met |

The tails depend on idle cores. On 26 cores, with other work on the machine, p99 was 61 ms for a write and 27-28 ms for a turbine or farm,
which **misses** both limits. Two bursts fill every core: the 300 writes on each second's tick, for about 30 ms, and each query of the largest
tenant, for about 10 ms. Storage nodes take over half of the time, and no one function there has 4% of it. A node sees 30 requests a second, so
its caches are cold for each.

A cluster that starts cold under the whole load is overloaded for its first 20 to 30 s. It answers late or with 503, and loses nothing.

### Blind time

```sh
tallow bench fleet --warm-up 120 --duration 90 --repeat 20 --stall 2 --changes-at-fault 40 --fault-gap 3 --fault \
kill:storage,stall:storage,kill:disk,stall:disk,kill:gateway,pause:storage,stall:gateway,pause:host,\
kill:coordinator,pause:coordinator,stall:coordinator,move,kill:host,stall:host
```

One run of 32 minutes with 280 faults, on 26 cores, with other work on the machine. Each kill, stall and pause meets 40 unfinished
schema changes. A stall lasts until the blind time has ended. Faults come faster than the balancer evens nodes out, so the victims carry more than their
share, which is 75 regions for a node and 750 for a host.

| Seconds, 20 faults each | Must | Goal | Best | Median | Worst | |
|---|---|---|---|---|---|---|
| Storage node killed (103-145 regions) | 3 | 1 | 0.61 | 1.04 | 1.35 | Met |
| Disk node killed | 3 | 1 | 0.25 | 0.50 | 0.60 | Goal met |
| Gateway killed | 3 | 1 | 0.25 | 0.50 | 0.72 | Goal met |
| Leader killed | 3 | 1 | 0.17 | 0.49 | 0.91 | Goal met |
| Host killed (862-1,145 regions) | 3 | 1 | 1.35 | 2.26 | 3.05 | **Missed** once; the next worst was 2.53 |
| Storage node stalled (104-137 regions) | 5 | 3 | 1.92 | 2.16 | 2.56 | Goal met |
| Disk node stalled | 5 | 3 | 0.20 | 0.46 | 0.76 | Goal met |
| Gateway stalled | 5 | 3 | 0.36 | 0.48 | 0.65 | Goal met |
| Leader stalled | 5 | 3 | 0.11 | 0.23 | 3.30 | Met |
| Host stalled (946-1,240 regions) | 5 | 3 | 2.55 | 3.06 | 3.85 | Met |
| Planned move, none with an error | 0.5 | 0.1 | 0.013 | 0.064 | 0.085 | Goal met |

- **False failovers:** none, with 60 pauses of 1 s among storage nodes, hosts and leaders. The longest blind time after a pause was 3.2 s.
- **Other regions** had a p99 of 0.6 s for writes and 0.9 s for small queries during those faults, and the slowest took 4.4 s. That includes
  requests that were at a stalled gateway.
- **A node with 154 to 168 regions,** filled by moves three minutes earlier, was blind for 0.76-1.00 s when killed and 1.92-2.17 s when stalled, in five
  faults each on 32 cores. Regions flush at different times, so only some were just before their flush.
- **Straight after the last two backlogs below,** on 28 cores, a killed host was blind for 3.73 s, which **misses** the limit, and 2.27 s. A stalled one took 3.33 and 3.86 s.
- **Short of processor time,** a stalled host took 3.6 to 9.4 s, at commits just before this one.

After a silent failure, 1.35 to 1.6 s are detection. Fencing and assigning take under 0.1 s for a node, and up to 0.8 s for a host. The regions are by then
[rebuilt](standby-on-suspicion.md), and the rest is the waiting requests and schema changes. A killed host's regions have no such start: replay
takes up to 0.9 s, and their first scans wait for the disks.

### A backlog

`tallow bench fleet --warm-up 60 --duration 10 --backlog` on three new clusters, on 28 cores, with other work on the rest. The first warmed up for
100 s, and the last is commit `0866c4b` with `--seed 2`.

| A tenth of the fleet sends 30 minutes | Must | Goal | Measured | |
|---|---|---|---|---|
| Until it is stored | 120 s | 30 s | 70 s (53-81) | Met |
| Other tenants' writes, p99 | 100 ms | | 79 ms (78-119) | **Missed** in one run |
| Their turbine and farm queries, p99 | 40 ms | | 47 ms (44-76) | **Missed** |
| Their largest tenant's query, p99 | 500 ms | | 120 ms (108-163) | Met |
| Their schema changes, p99 | 500 ms | | 303 ms (204-328) | Met |

Just before each backlog, the small queries' p99 was already 21 to 33 ms. [The journal](gateway-overload.md#a-backlog-beside-live-traffic) has what was tried.

## Beside peers

### In a quieter hour

`tallow bench peers` on the same kind of machine, taking turns with the baseline. Tallow is commit `28387b1`, a few commits before `b864c5a`.

| | Tallow | Baseline | Times better |
|---|---|---|---|
| Wide, million samples/s | 31.2 (29.7-35.3) | 22.6 (15.0-27.1) | 1.4 |
| Many tables, million samples/s | 29.1 (28.6-30.3) | 23.1 (12.9-23.5) | 1.3 |
| Narrow, million samples/s | 6.27 (5.92-6.67) | 3.54 (2.81-3.77) | 1.8 |
| Last values, as written, ms | 0.76 (0.68-0.91) | 5.60 (5.50-6.90) | 7.3 |
| Last values, compacted, ms | 0.74 (0.71-0.75) | 4.10 (2.93-4.46) | 5.5 |
| One turbine, as written, ms | 0.45 (0.41-0.48) | 0.91 (0.90-1.01) | 2.0 |
| One turbine, compacted, ms | 0.41 (0.36-0.44) | 0.50 (0.35-0.54) | 1.2 |
| One farm, as written, ms | 0.90 (0.76-0.95) | 1.67 (1.64-1.70) | 1.8 |
| One farm, compacted, ms | 0.86 (0.71-0.94) | 1.31 (1.28-1.47) | 1.5 |
| Whole fleet, as written, ms | 6.42 (5.58-6.65) | 18.7 (18.4-19.0) | 2.9 |
| Whole fleet, compacted, ms | 5.93 (5.10-6.62) | 16.7 (11.0-18.1) | 2.8 |

No peer ran beside these. In another quiet hour the best peers took 1.37 and 1.14 ms for last values, 0.90 and 0.89 for a turbine, 2.61 and 1.75
for a farm, and 44 and 31 for the fleet. So last values miss the target then too, and a turbine and a compacted farm are right at it.

## The baseline

`tallow bench fleet --scale 0.05 --warm-up 10 --duration 15 --fault kill` with a full hour stored, taking turns on a 32-core AMD EPYC virtual machine.
The runs are too short for the compilers to finish. Only the newer generator makes its bodies ahead of time, so the write latencies are not like for like.

| | `0866c4b` | Baseline | Times better |
|---|---|---|---|
| Blind time, storage node killed | 0.19 s (0.17-0.23) | 1.74 s (1.61-2.02) | 9.2 |
| Samples/s a busy core | 67,000 (60,000-69,000) | 65,000 (63,000-76,000) | 1.0 |
| Write, p50 | 3.9 ms (3.5-4.4) | 5.8 ms (5.4-6.4) | 1.5 |
| Write, p99 of about 1,000 | 55 ms (15-56) | 16 ms (15-17) | **0.3**, cause unknown |
| Turbine query, p99 | 12.1 ms (10.5-13.2) | 13.4 ms (13.3-15.2) | 1.1 |
| Farm query, p99 | 10.9 ms (10.5-11.8) | 68 ms (62-75) | 6.2 |

The baseline has not been run at the reference load with an hour stored. With nine minutes, it was blind for 0.89-1.30 s after a kill.

## Fault checks

Each is `tallow check`. Unless a row names other hosts, it ran on one 32-core machine that was busy with other work.

| Command | Commit | Result |
|---|---|---|
| `promises --seed 3001 --seeds 8`, on two cores | 2df04ac | **All 8 pass**: 168 faults, 91,834 writes, 88,725 queries, 2,304 schema changes. Of 40 faults that overlapped no other, the median blinded for 0.4 s and the worst for 3.0 s. Overlapping ones took up to 12.6 s. |
| `promises --seed 2101 --seeds 12` | 7f00de5 | All 12 pass, with 254 faults |
| `promises --url`, ten 2-core virtual hosts | 6255048 | Passes 9 faults. One host's power loss, partition, packet loss, slow disk, emptied disks or permanent loss: 0.2 to 2.1 s blind. Twice all hosts were cut apart and then lost power: service was back 14 s after their restart. |
| The same on nine hosts, twice | d32ac00, 6c498f8 | Passes 22 faults, with six cuts of all power at once and two destroyed hosts |
| The same on nine hosts with one core each, seed 81621 | 4ae1cc5 | Passes 4 faults: two hosts' power losses, a partition, and a cut of all power, after which service was back 22 s from the restart |
| `promises --faults 5`, seeds 1 and 2 six times each, everything on two cores, without `tallow optimize` | 7f00de5 | All 12 pass. The slowest write of a run took 2.6 to 7.7 s, against the limit of 10 s. |
| `crash-during-ddl`, on three cores like the next three rows | 2df04ac | Writes resume in 0.71 s; 0.91 s with a frozen change, 1.60 s with the target killed, 1.06 s with the leader killed |
| `stalled-node` | 2df04ac | Service resumes 1.75 s into the stall |
| `coordinator-burst --history 0` | 2df04ac | 7.2 s. On a machine short of CPU it comes close to its limit, and has once missed it (10.9 s). |
| `lost-disks`, `damaged-disks`, `disk-turnover`, `coordinators-down`, `blackout`, `backup` | 2df04ac | Pass. None of 13,782 requests was refused without coordinators. The slowest restart of everything took 9.6 s. |
| `coordinator-burst`, on four cores | 2df04ac | All finish in 5.3 s, and in 3.2 s after 1,000,000 procedures. Cold start 4.4 s, then 4.3 s. Disk peaked at 24 MB in their first half and 28 MB in their second. |
| `soak`, twice | f74cd6b, 7f00de5 | Both hours pass. The second's peaks in the middle and last third, summed over a role's nodes: disk use 387 and 366 MB, storage nodes' memory 630 and 642 MB, coordinators' memory 493 and 500 MB. |

The [simulator](../docs/internals/simulation.md) passed seeds 400,001 to 412,000 at b864c5a, and 300,001 to 327,000 at d520caa.
