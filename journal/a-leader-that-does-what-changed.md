# A leader that does only what changed

**Problem.** After [the last round](the-leader-at-300000-regions.md), the leader's loop was 83% busy at 75,000 regions, and its profile was flat. At 300,000, a new leader needed 156 s to work off its backlog.

**Method.** `tallow bench coordinator --storage-per-host 3 --seconds 30`, with `--regions 300000 --table-regions 256` for the large runs. It had twelve cores of a machine
whose other twenty were overloaded, and all 32 share one 32 MB cache. The profiles are samples of the thread's processor time, system calls included. Each column is one run.

| | Start, 75,000 | A, 300,000 | B, 300,000 | C, 75,000 | D, 300,000 |
|---|---|---|---|---|---|
| The machine's load average | 8 to 21 | About 60 | About 50 | 145 to 260 | 125 to 160 |
| The loop is busy | 83% | 83% | 48% | 53% | 57% |
| Schema change, p99 | 93 ms | 294 ms | 142 ms | 268 ms | 254 ms |
| A tenth of the hosts is lost | 2.1 s | 7.4 s | The machine froze | 2.8 s | 8.7 s |
| The leader's host is lost | 4.8 s | 10.7 s | 1.4 s | 2.3 s | 7.8 s |
| The leader is killed, until the backlog is gone | 5.4 s | 4.5 s | 0.4 s | 1.1 s | 5.3 s |
| All coordinators restart | 11.4 s | 18.4 s | 5.2 s | 9.1 s | The benchmark hung |

A is `33a76e8e`. B adds the shares of the loop and the index of regions in doubt. C adds counts and fewer look-ups, and D is `b0505439`. All but D ran under the profiler.
C and D do less work than B and took longer, so **even processor time depends on the neighbours,** probably through the shared cache.

One more run at 300,000, at `045a121d` and under the profiler, printed 27% for the loop. **That figure is false.** The leader had changed without a fault 5 s into the stretch, so the benchmark timed a follower.
The profile gives the new leader's loop 17 s of those 30. The benchmark now fails in that case. The leader changed again after the restart, which thus took 24 s. The first change came during a G1 mixed collection that paused the leader for 584 ms. The cause of the second is not known.
A tenth of the hosts took 5.4 s, with 0.8 s of the loop in choosing owners and as much in applying entries and sending orders. The leader's host took 0.9 s, and the backlog 1.8 s.

The benchmark became easier in two ways from B on. It waits until the new regions have heirs, whose naming took at least 10 points of A's loop. Its stand-ins also move their logs
once to their cell's disks, as real nodes do, which was worth about 2 points.

## What each change gained

These are milliseconds of the loop in 30 s. The two figures of a row come from different runs, and the first four rows also from different sizes.

| Work | Change | Before | After |
|---|---|---|---|
| Probes | The loop no longer wakes a helper thread for each call (`HelperLoop`), and keeps each node and lease at hand | 3,648 (start) | 1,652 (A) |
| Writing to inbound sockets | Helper threads run all but the first connections (`ConnectionSharing`) | 1,724 (start) | 744 (A), 344 (B) |
| Encoding entries | The thread that submits them does it | 912 (start) | Off the loop |
| Planning an ALTER of 1,000 columns | A copy of a schema does not share its columns again (`SharedColumns`) | 2,532 (start) | 1,624 (A) |
| Cells, and copies in the wrong place | Kept until a node or a lease changes (`TopologyMemo`); a region is checked only when it is refiled | 588 (start) | 108 (C) |
| Reviewing and naming heirs | An heir that fitted is not checked again; candidates are listed by cell | 956 (start) | 336 (C) |
| Disk nodes' duties | Well placed logs, and each disk's list of regions, are remembered | 1,532 (start) | 592 (C) |

**The collapse was one chore.** A new leader had not heard most disk nodes, so none of them counted as whole. Each second it then walked all regions twice, which kept it from hearing them.
That took 3.6 s of the loop during the 10.7 s after the leader's host was lost, and 5.1 s of the 9 s after a restart's election. It now looks only at regions on disks that take no objects, and at an index of those
with more or fewer disks than copies. `LoopShare` and `Priorities` came in the same step and were not timed apart. They are there so that the next such chore cannot do the same.

A scrape of the metrics used to describe every region, and a console tab did so each second. Both now read counts that are kept for each lease. A client waited 13 ms for them at 75,000 regions, and 14 ms at 300,000.

## Not built

| Option | Why not |
|---|---|
| One probe for each host | It would save most of the two helper threads' work, about 0.8 cores, and perhaps 8 points of the loop. But a single stalled process would be noticed later, unless neighbours watched each other. It is the largest item left. |
| Orders for each table and owner | Orders and confirmations take about 10 points at 300,000 regions, where an owner has four of a table's regions. At 75,000 it has one, so nothing would be gained. It would also be a second form of S2 and S7. |
| Followers serve the catalog feed | The feed is under 1% of the loop's profile. A follower learns of a commit after the leader, so failovers' routes would come later. |
| A gateway gets only its databases | Any gateway serves any tenant, so each request would need a path that first loads a database. It matters when 200 gateways start together, which stand-ins do not show. For now, routes share their owners. |

## Wrong guesses

- **That the backlog fed itself through admission,** with 2,048 changes marking their tables at once. The profile of the takeover showed the chore above.
- **That the loop's time went to logic.** A look-up in a map of 4,000 nodes costs about 0.5 µs here, and waking another thread 2 µs. Most gains came from touching less.

## The script for real hosts

`bin/many-hosts` ran twice on this machine, with eight hosts in four racks. The first run was on overloaded cores, and had not recovered from its blackout after four minutes: the leader changed four times,
and 6,467 requests timed out. No answer was wrong. A step of the clock also made one host skip its fault, so the report now refuses a fault that no machine made.
The second had twelve cores. It passed, with 26,036 answers checked and no false failover. The blackout was blind for 34 s, and each other fault for at most the probes' 1 s.

The questions for real hosts are how long a blackout of 1,000 lasts, and whether the leader bears its TLS handshakes and whole catalogs.
