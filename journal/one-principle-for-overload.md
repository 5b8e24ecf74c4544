# One principle for overload

These are the rules of 0.2.0. Its shedding was replaced by [one door](one-door.md).

## Problem

0.1.0 met each overload with its own rule: [two at the gateway and a lane for backlogs](gateway-overload.md), [two gates and a share of the thread](overload-that-feeds-itself.md),
and [three ways to count memory](scan-memory.md). Each judged a request by its shape, and a storage node knew neither whose request it ran nor whether anyone still
waited for it. A 31-character pattern, one turbine's last values, or one fast series still killed every storage node in turn.

## What replaced them

| 0.1.0 | Now |
|---|---|
| `WriteBacklog`, `BulkLane`, and a cap on a storage node's bytes in flight | `SharedWindow` |
| `LoopPressure`, `LoopAllowance` | `SharedLoop` |
| `FairWorkers`, `ScanGate`, `TableScans` | `SharedWorkers`, with scans in turns of a millisecond (`Turn`) |
| `FairBudget`, `ScanLimits` | `MemoryBudget`, and `Scratch` for code deep inside a turn |
| Nothing | `Job`: a request's tenant, id and use, and whether it is still wanted |

The three shared resources use one `FairQueue`.

| | Classes | Lines | Numeric constants, with those that their callers pass |
|---|---|---|---|
| 0.1.0 (ba734fe) | 9 | 686 | 36 |
| Now (bfb29f0) | 8 | 1,046 | 26 |
| Besides, for what 0.1.0 did not bound: `Backstop`, `FatalRewrites`, `ReplayMemory`, `KeptMemory`, `Regex`, `ProgramSize` | 6 | 624 | 22 |

We expected less code. There are fewer rules, but more lines: waiting for memory without deadlock, and stopping work from any thread, are not short.

## The same overloads

A polite database writes 20 rows and reads them back, 40 times a second, for 12 s. Another database does the rest. Each cluster has three storage nodes and one gateway
in 4 GB. Both releases ran at the same time, once. The first three rows had three cores each (bfb29f0), and the last two shared a machine with other work (442be42).

| Beside it | 0.1.0: median, p99, failed | Now |
|---|---|---|
| Nothing | 13 ms, 79 ms, none | 11 ms, 37 ms, none |
| 12 clients that give up costly scans after 0.5 s | 3.1 s, 6.0 s, 410 of 419 | 47 ms, 482 ms, none |
| 8 clients with a backlog, in bodies of 600,000 samples | **51 ms, 323 ms**, none; stored 3.0 million samples/s | 222 ms, 774 ms, none; stored **7.2 million** |
| 300 unread `SELECT *` | 18 ms, 3.1 s, 18 of 432 | 20 ms, 1.3 s, none |
| 179 half-sent PostgreSQL messages of 4 MB | 3.9 s, 6.9 s, 208 of 420 | 27 ms, 145 ms, none |

The lane was better at one thing. It slowed a backlog down until others' writes were quick, wherever the shortage was. A queue is fair only about its own
resource, and the likely cause here is that eight processes on three cores compete in the kernel, where there are no tenants.

At three times its capacity, 0.1.0 stored 1.0 of 1.7 million samples/s (2df04ac). The scenario now requires 90%; [Guarantees](figures-of-the-fourth-release.md#fault-checks) has the figure.

## Choices

Only the chosen option of each was built.

| Question | Chosen | Against the other |
|---|---|---|
| Which of a tenant's requests goes next | Ranks by use so far share its turns, and the oldest goes first within one | Least used first starves large requests. Equal turns finish nothing when not all can finish. |
| How memory is divided | No tenant holds more than is left free | Fixed shares waste memory with few tenants, and need a number for each |
| How a scan stays small | It halves keys and times until a piece fits | Cutting by key alone grows with history, and with one series' rate |
| Who remembers fatal work | Gateways for queries, and the leader for rewrites, in memory | In Raft it would survive a restart, but every compaction would cost an entry |

## What it gives

**Five years in a 400 MB heap** (bfb29f0): 1,826 daily runs of 20 turbines, 488 MB compressed in one region, never compacted, on a busy machine.

| Request | Before compaction | After |
|---|---|---|
| `SELECT * ... LIMIT 10` | 123 ms | 32 ms |
| One turbine's last values, with no time range | 73 ms | 22 ms |
| All turbines' last values | 634 ms | 68 ms |

The compaction took 8.4 s. A remote write of five years, with 525,000 samples and a label of 4,000 bytes, was stored.

**Stopping.** Seven costly kinds of query were each ended by a time-out, a cancel, and a closed connection on either port, while we watched the state of every worker thread.
On idle cores all were asleep within 60 ms in 54 of 56 tries. The other two were [a cancel that found no memory](bugs/what-a-hostile-tenant-found.md). After that fix, on a machine with three times
more work than cores, 27 of 28 took under 200 ms, and one 330 ms. On ten cores of their own, at f2d19d43, all 28 took under 75 ms.

**Idle regions.** With 20,000 tables on four cores, a killed storage node got no healthy one given up, and every table took writes again after 2.9 s. In 0.1.0 that
took 23 s, since each flush made the node sort all its regions.

## What failed

- The hold on fatal flushes did not hold. Five nodes died in the simulator where three should, because a move flushes its region too. Procedures now ask the leader as well.
- Budgets cover only what someone charges. [A hostile tenant](bugs/what-a-hostile-tenant-found.md) found nine more gaps.
- A storage node's shares add up to about its whole heap. No run has filled them all at once, but nothing prevents it.
