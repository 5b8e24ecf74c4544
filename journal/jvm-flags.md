# A hundred small JVMs: collector, compiler and start-up

## Problem

The reference load runs 80 storage processes on one machine, within 32 GB and 8 cores as a goal. Whatever a JVM wastes is wasted 80
times.

All figures are from `tallow bench fleet --scale 0.05` (4 storage nodes), with the variants of one table running at the same time on
a shared machine whose load average was 40 to 120 on 32 cores. Each ran once. Compare within a table only; pauses on a quiet machine
are shorter.

## Collector

The first choice was the serial collector for heaps up to 1 GB, as the one with the fewest threads and the least CPU. It was the
wrong one. It fills its old generation before it collects, and gives nothing back: a node with 105 MB of live data sat at 818 MB.

| An hour stored, heap limit about 1 GB | Memory a storage node | Cores, all nodes | Storage pauses, steady | Turbine query p99 |
|---|---|---|---|---|
| Serial, as in 963a82c | 1,039 MB | 0.72 | Young 19 ms, full 110 ms | 13 ms |
| G1, young generation a twelfth of the heap, 15-35% kept free (cba168f) | 395 MB | 0.76 | Mean 10 ms, none full | 21 ms |

| Half an hour stored, heap limit about 650 MB | Memory a storage node | Cores | Storage pauses, steady | Turbine query p99 |
|---|---|---|---|---|
| G1 as above | 352 MB | 0.85 | Mean 10 ms | 22 ms |
| G1 with one collecting thread | 330 MB | 0.89 | Mean 9 ms | 25 ms |
| Serial with the same sizing flags | 461 MB, and growing to its limit | 0.80 | Young 7 ms, full 110 ms | 19 ms |

G1 was chosen: its memory follows the live data whatever the limit is. It costs about 6% more CPU, and its p99 was worse in both of
these runs. At a load average of 42 that gap was small (12.4 against 11.5 ms), so it seems to come from G1's threads waiting for a
core. A single collecting thread did not close it.

A pause goal of 10 ms, in place of G1's 200, cut the 90th percentile of storage pauses from 26 to 15 ms at the same CPU time. The goal
grows with heaps above 1 GB, so as not to shrink their young generation; that part was not measured.

## One core

One-core hosts had stayed on the serial collector. On 200 such virtual machines, sound nodes were failed over from minute 14: the heap had grown to
1.5 GB with 0.3 GB live, and collecting it took 0.7 to 1.4 s, against a silence limit of 0.7 s.

One storage node and one disk node were pinned to one core, with the heaps of a 4 GB host. Each variant ran once, at release 0.2.0, on a machine that was busy with other work.
A pause here is a whole stop of the storage node. That machine collects such a heap in 0.14 s, five to ten times as fast as those hosts did, so multiply.

| 50,000 samples/s for 25 minutes, an hour stored, 0.3 GB live | Longest pause, loading; steady | Loading the hour | Processor time, all told | Resident | Write p99 |
|---|---|---|---|---|---|
| Serial | 77 ms; 35 ms, and 217 ms for a full collection that we forced | 45 s | 126 s | 1.3 GB | 28 ms |
| G1 | 122 ms; 31 ms | 48 s | 138 s | 0.6 GB | 29 ms |
| Generational Shenandoah | Under 1 ms | 60 s | 200 s | 1.7 GB | 24 ms |
| **ZGC** | 1 ms | 56 s | 148 s | 1.0 GB | 26 ms |

| Twice that load, and loading as fast as it would go | Longest pause | Loading |
|---|---|---|
| 1,630 MB of heap: serial | 139 ms, a full collection from 1.5 GB | 152 s |
| G1 | 107 ms | 153 s |
| G1 with a young generation of 40 MB | 87 ms | 156 s |
| The same, with mixed collections in 32 parts | 106 ms | 155 s |
| **ZGC** | 1 ms | 156 s |
| 700 MB of heap, nearly half of it live: serial | 166 ms | 84 s |
| G1 | 101 ms | 86 s |
| **ZGC** | Under 1 ms | 86 s |
| ZGC, told to stay under three quarters of the heap | 1 ms | 90 s |

The five variants with 1,630 MB shared eight cores for their gateways and generators, which probably set their pace.

We expected to choose G1. But under a backlog its longest pause is close to the one that failed those nodes over, and no setting halved it. ZGC was chosen, for 18% more
processor time than serial. We feared its allocation stalls, and saw none. With the wait for threads to stop, its longest stop was 22 ms. It cannot use
the start-up cache, which is made with compressed pointers. Heaps under 400 MB, as in a whole local cluster on one core, stay on the serial collector; that bound was not measured.

### Room for ZGC

On 200 hosts, one storage node grew to its heap's size and was then silent for 0.7 s. To repeat that, all nodes shared one core with three busy loops, with heaps of 700 MB and 50,000 samples/s, once each.

| | Heap in use when young collections began | Longest of those | Allocation stalls | Cores | Write p99 |
|---|---|---|---|---|---|
| As it was | 84 to 93% | 0.66 s | 0 | 0.415 | 332 ms |
| A soft limit of two thirds | 60 to 61% | 0.62 s | 0 | 0.415 | 428 ms |

The stall itself did not come back, and [the next large run](two-hundred-hosts-again.md#a-third-run) had a like failover without one. But 50 MB of room is less than one burst of scans takes. The limit is three quarters, since full caches
may hold two thirds. The node sets it itself: as a flag, it would stop a JVM whose operator has chosen a smaller heap.

## Running out of direct memory

`ExitOnOutOfMemoryError` acts only when the JVM itself finds the heap full. The JDK and Netty throw an ordinary error for direct memory, and any future or
handler may catch it. `AbortVMOnException` sees every throw, so no code has to remember. Its price is a crash report where one line would do.

## Compiler

Every JVM compiles the same code again, and that was a quarter of all CPU time in the first three minutes.

| | CPU time of the whole run | Cores, second and third minute | Write p99 |
|---|---|---|---|
| Default | 284 s | 0.92 | 26 ms |
| C1 only | 220 s | 0.91 | 32 ms |
| C2 thresholds a fifth to a quarter as high | 324 s | 1.01 | 28 ms |

C1 alone wins a short benchmark, and we expected it to lose from then on: its loops ran 15-35% slower, while the default's compiling
dies away. So the default stayed for nodes, and short commands got C1 only. For small storage nodes that was wrong; see the next section.

## The compiler and a cold cluster

A cluster that was restarted under its full load needed up to 30 s to answer within a second, and clients retried tens of thousands of
requests. In the first seconds the storage nodes' optimizing compilers used 8.2 of 16 cores. A host's failover set them off again, with
27% of the storage nodes' time. A node that sees 30 requests a second needs many minutes to get through its compiling.

All rows are `--scale 0.4` with 32 storage nodes on 16 cores, and single runs.

| | Until the queries' p90 is under a second | Storage cores in the second minute | Storage memory | Query p99 |
|---|---|---|---|---|
| A Unix session for each node, both compilers (c1d9ff4) | Over 16 s | 2.0-2.4 | 11.5-12.5 GB | 12-16 ms |
| One Unix session | 12 s | | | |
| One Unix session, optimizing compilers at nice 12 | 8-14 s | | | |
| One Unix session, all compilers at nice 8 | 4 s, and 22 s in a second run | 3.2 | 12.8 GB | 16 ms |
| The same, with only C1 on storage nodes | 4 s | 1.85 | 10.0 GB | 12 ms |

Storage nodes now run C1 alone when they outnumber the cores. That lowers the ceiling of such a node, which by then has less than a
core anyway. We did not measure what the optimizer would save after hours.

Unix sessions mattered because Linux, by default, shares the processors equally among them. A gateway's one network thread competed as a
fraction of one share with 32 compilers that had a whole share each. Nodes are now detached by process group instead.

Tried on running clusters, 40 s each, without a gain that stood out from the noise: 0.3 ms scheduler slices for the loops, idle priority for
compilers and workers, and nice 10 for workers. Niced compilers gave the best and one of the worst runs, and were left out.

At full size the first 20 to 30 s after a cold start under load are still an overload. The gateways' own compilers and the first
building of every minute summary are what is left.

## Heaps that never shrank

Gateways and disk nodes held 1.0-1.2 GB each, with 31 and 17 MB live. We had set `G1PeriodicGCInterval`, but that fires only when no
collection of any kind has run for so long, and G1 shrinks only after a marking cycle. A thread now asks for a concurrent cycle about every
40 s, and disk nodes run G1 too. They now hold 0.23 GB, and gateways 0.47.

## Huge pages

A node that wakes for one request misses the address cache on nearly everything it touches. Transparent huge pages cut the loops' CPU
time by 10% (0.87 cores against 0.91 in all) for 5% more memory, and are on.

## Start-up

`tallow optimize` records a small cluster running inside one JVM, and stores the JDK's ahead-of-time cache (82 MB).

| `tallow cluster up`, 10 nodes, three runs | Time | CPU time of the nodes |
|---|---|---|
| Without the cache | 5.3-5.7 s | 41-44 s |
| With it | 3.5-3.8 s | 23-26 s |

Making it took 21 s and has to be repeated after every build, so it is automatic only from 32 nodes. What remains is spread thinly.
The largest single part, about 0.3 s, is picocli, whose old class files the cache cannot hold.

## Crowded machines

From five nodes a core, `tallow cluster up` gives the nodes only the quick compiler. The flag began as a wrong guess: it was meant to
cure `PromisesTest` on two cores, whose nodes already had it and do not come from `cluster up` at all. [That fault](a-cold-gateway.md)
lay elsewhere. We meant to remove the flag, and measured it first.

| `tallow demo`, 11 nodes on two shared cores, three alternating runs | Whole run | Loading the hour | Median write | Blind after a kill |
|---|---|---|---|---|
| Both compilers | 79-86 s | 18-26 s | 17-33 ms | 1.8-2.5 s |
| Quick compiler only | 56-63 s | 14-17 s | 9-11 ms | 0.7-1.2 s |

It stays. These runs show only the first minutes; such a cluster is for trying things out. To undo it, put
`-XX:TieredStopAtLevel=4` in `TALLOW_JAVA_OPTIONS`.
