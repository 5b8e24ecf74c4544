# Figures of the fourth release

0.4.0 only fixed bugs. To find what the fixes cost, 0.3.0 (`eeb12be1`) and `0406944d` took turns at the reference load, three runs each, on 32 cores that ran nothing else.
`bench fleet` had `--seed 9 --stored 180 --warm-up 45 --duration 25 --changes-at-fault 40 --fault kill:host,stall:host --stall 4 --fault-gap 5`.

| | 0.3.0 | With the fixes |
|---|---|---|
| Write, p50 and p99 in ms | 5.7 (5.4-6.5); 40 (36-50) | **6.6 (6.6-6.8)**; 48 (47-150) |
| Last hour of a farm | 3.3 (3.2-3.5); 18 (16-21) | 3.5 (3.3-3.5); 18 (17-18) |
| Schema change | 22 (22-25); 72 (53-73) | **30 (30-31)**; 72 (57-106) |
| Busy cores | 9.4 (8.8-10.0) | 10.1 (9.9-10.1) |
| Blind after a host's kill; its stall, in s | 1.1 (1.0-1.3); 1.0 (0.9-1.1) | **1.5 (1.5-1.7)**; 1.2 (1.1-1.2) |
| Write p99 in regions that a fault hit | 807 (717-823) | **1,786 (1,589-1,974)** |
| 503s in a run | 12 (6-147) | **222 (182-418)** |
| Queries given up | 1 (0-102) | 184 (34-309) |

Of those 503s, 135 to 164 were for writes that a failed owner had not answered. Three pairs with seed 8 and `20013f0e` differed clearly only in schema changes and 503s.

Three pairs with `00d0a264` differed clearly only in schema changes, with a p50 of 29 ms (27-31) against 22 (22-24); their 503s were not recorded. A kill was blind for 1.3 s (1.2-1.3) against 1.3 (1.1-1.3).
In the same runs one client wrote 3,000 single rows to `--role all`, which now syncs twice. The last 1,500 had a p50 of 1.14 ms (1.14-1.18) against 0.72 (0.71-0.81), and a p99 of 5.7 (4.6-6.6) against 5.1 (4.9-5.8).

In four pairs with `deb1e755`, 503s were 268 (267-703) against 9 (5-30), and queries given up 101 (61-519) against 8 (0-42).
Three earlier pairs, with seed 7 and `78f30899`, were noisier and worse. A write's p99 was 74 ms (41-89) against 49 (33-53), and a farm's 41 (16-53) against 22 (14-26).
The nodes used 12.7 cores (9.5-13.7) against 10.0 (9.1-10.3), and the unchanged generator also used a quarter more. A kill was blind for 2.1 s (1.3-2.5) against 1.3 (1.1-2.1).

## Fault checks

Each is one run on a 32-core machine that was busy with other work. The runs on real hosts with power cuts were made for [0.1.0](figures-of-the-first-release.md#fault-checks).

| Command | Commit | Result |
|---|---|---|
| `promises`, seeds 8001 and 8002 | 0406944d | Both pass, with 52 faults |
| `promises --other-build`, with 0.2.0, seeds 31 and 32 | ef8d41c1 or earlier, before 0.3.0 | Both pass |
| `crash-during-ddl`, `stalled-node`, `look-alikes`, `lost-replies`, `truncations`, `lost-disks`, `lost-racks`, `blackout`, `backup`, `poison-query`, `hostile-tenant`, `coordinator-burst --history 0`, `damaged-disks`, `disk-turnover`, `pending-limits`, `lost-region` | 0406944d | Pass |
| `copied-backups`, seeds 1 to 4, and `look-alikes` | 2fa58dba | Pass |
| `coordinators-down` | 49afc6ab | Passes: none of 13,482 requests was refused. At a load average of over 200, 0406944d refused 234 for overload, and so failed. |
| `overload` | 42ca408e | Passes. It held 0.25 million samples/s, and stored 0.27 million when offered 0.83 million. |
| `overload`, all nodes on one core | 791a3f37, before 0.3.0 | Passes. It held 0.30 million samples/s, and stored as much when offered 0.98 million. Beside it, 0.2.0 held 0.76 million, and failed with 0.61. |
| `soak` | 53a740d3 | Passes, with 18,675 schema changes. The coordinators' live heap peaks at 182 MB in the middle third and 196 MB in the last. |

At 14d41bf9 the [simulator](../docs/internals/simulation.md) passed all of seeds 11,000,001 to 11,004,000. [At peak load](../docs/internals/simulation.md#at-peak-load), a few of its runs are not calm in time.

The check has caught each of eighteen faults planted in the server: three in [a copy's backups](bugs/a-copys-backups-among-the-checks.md), two each in pending limits and in regions that cannot open, trusting a restarted owner's refusal, a truncated region that learns a later schema, a copy that calls the original's nodes, a fence that any disk node may answer, no fence, sending an unanswered write to the next owner, acknowledging after one copy, no check before reads, no mark before a commit, a step without its checkpoint, and trimming the log early.
Some take several seeds. [The journal](bugs/what-the-checker-found.md) has these, and every failure found so far.

## The reference load in 0.3.0

80 storage nodes, 8 disk nodes, 8 gateways, 6,000 regions, 14 million series, 2 million samples/s, 1,000 queries/s and 300 schema changes a minute. Nodes and generator share the 32 cores.

```sh
tallow bench fleet --build LAUNCHER --seed N --stored 180 --warm-up 45 --duration 25 --changes-at-fault 40 \
    --fault kill:host,stall:host,kill:leader-host --stall 4 --fault-gap 5
```

This is commit `8a45707b`, with **three minutes stored, where the targets are for an hour**. The machine's host was busy. It took so much from one run of 0.2.0 that this
gave no figures, so the tables list the other two. No gain in cores or tails is shown.

| | Must | Goal | 0.3.0 | 0.2.0 | |
|---|---|---|---|---|---|
| Write acknowledgement, p99 in ms | 20 | 10 | 54 (44-55) | 45, 86 | **Missed** |
| Last hour of a turbine | 10 | 5 | 24 (19-25) | 20, 52 | **Missed** |
| Last hour of a farm | 10 | 5 | 24 (19-25) | 19, 54 | **Missed** |
| Last hour of the largest tenant | 60 | 25 | 58 (54-59) | 56, 155 | Met at this size |
| Schema change | 60 | 30 | 75 (54-97) | 63, 171 | **Missed** |
| Busy cores | 7 | 5 | 10.9 (10.2-11.4) | 9.6, 12.2 | **Missed** |
| Memory, GB | 36 | 24 | 29.8 (29.7-30.0) | 31.3, 31.0 | Not shown for an hour |
| Disk, GB | 35 | 25 | 17.3 (17.0-17.4) | 16.5, 16.4 | Not shown for an hour |

The cores of an idle cluster, and the highest load that 16 cores hold, have not been measured.

### Blind time

The targets are for the worst of 20 faults, and these are one of each kind a run. Each met 40 unfinished schema changes. No node was failed over that had not been struck.

| In seconds | Must | Goal | 0.3.0 | 0.2.0 | | p99 of all requests meanwhile: 0.3.0; 0.2.0 |
|---|---|---|---|---|---|---|
| A host is killed | 1 | 0.5 | 1.31 (1.24-1.35) | 1.32, 1.69 | **Missed** | 0.9 to 5.0; 1.5 to 1.8 |
| The leader's host is killed | 1 | 0.5 | 1.24 (1.18-1.53) | 1.52, 1.94 | **Missed** | 1.2 to 3.2; 1.7 |
| A host stalls for 4 s | 1.5 | 0.75 | 0.97 (0.92-1.04) | 1.17, 1.50 | Met | 2.3 to 3.2; 3.0 to 3.3 |
