# Making the collapse a test

**Problem.** 0.2.0 collapsed on real hosts that were 40 to 70% busy, and `tallow bench fleet` could not show it. All its clients retried alike, at most 30 s of
queries were outstanding, every fault struck one host, and the run went on whether or not the cluster had calmed down. [Benchmarks](../docs/internals/benchmarks.md#at-peak) has the method that replaced this.

## 0.2.0 at peak

Commit `0e3d976` on 8 cores, with the generator on 4 others: 47 nodes on 4 host labels, 900,000 samples/s, 450 queries/s and three minutes stored. It kept 59 to 71% of the cores busy.
Each row is one run. **The machine's other 20 cores were overloaded throughout,** and the steady p99 wandered between 60 and 300 ms, and at times passed a second. So the times until calm
are rough, and "caught up" (nobody behind, p99 under 1 s) says more.

```sh
taskset -c 8-11 tallow bench fleet --build OLD/bin/tallow --pin 0-7 --peak --scale 0.45 --stored 180 --duration 15 --fault F
```

| Episode | Blind, s | Caught up, s | Calm, s | Also |
|---|---|---|---|---|
| Start, six runs | | 6 to 10, in the five that measured it | 15, 25, 30, 40, and twice not in 100 | The longest wait was 3.4 to 8.7 s |
| A host is killed | 1.7 | | **Not in 70** | A request waited 19 s |
| A host stalls for 10 s | 1.9 | 5.7 | 12.7 | Its gateway holds collectors for their 5 s |
| One tenant's heavy queries, for 15 s | | 0 | 4.9 | The others' p99 was 729 ms, 3.9 times their usual |
| Every node stalls for 10 s | 6.0 | About 12, from the timeline | 41 | A request waited 21 s |
| Three times the load for a minute | | 15 | 22 | It served 2.6 times the writes and 2.0 times the queries. A request waited 64 s. |
| Every process is killed | **Over 120** | **Not in 118** | **Not in 118** | 7.7 cores busy, for about a quarter of the writes and a tenth of the queries |
| Hosts are killed 12 s apart | **Over 120** | **Not in 118** | **Not in 118** | 7.7 cores busy, hardly a write acknowledged, 18 false failovers |

The blackout ran with probes that never slowed down (see below), and the restarts without. With four hosts, each restart takes a quarter of the cluster, and the commands that
restart its nodes run on the same cores, so that row is harsher than nine real hosts. The split and the backlog ran only on a small, idle cluster.

The gateways' and coordinators' compilers matter: at a scale of 0.4 the nodes were 70% busy for their first 80 s, and 52% after. A short warm-up measures a busier cluster.

## Counts

At a scale of 0.15, with 0.2.0's request path and the counters added (`4e30a6a`). One run, on a busy machine, which makes wake-ups fewer and processor time longer.

| | A write | A query | A second, idle |
|---|---|---|---|
| Wake-ups | 16.2 | 7.1 | 2,839 |
| Messages | 5.2 | 7.4 | 907 |
| Syncs | 1.74 | 0.07 | 0 |
| Timers | 5.5 | 9.8 | 1,517 |
| Allocated kB | 324 | 341 | 4,738 |

## Choices

| Question | Chosen | Instead of, and why not |
|---|---|---|
| How to triple the writes | Twins of the farms, with series of their own | Sending each batch three times. Repeats add no rows, and nothing could show that one was lost. |
| Which request a wake-up belongs to | Take the queries away, then the writes, and subtract | Labels in the nodes. One wake-up or sync serves several requests. |
| When to probe for faults from outside | When a write is overdue | Each second. A round writes to and reads every region, which about doubles the work for regions. |
| The p99 of a second | By when requests were due, with unanswered ones as slow | By when they were answered. A cluster that answers a few requests quickly and drops the rest would be calm. |
| How many queries retry for two minutes | A fifth, and at most 8,000 at once | Half, which after a surge would need more sockets than a process usually has |

## Wrong guesses

- **Capacity is the steady load scaled to all the cores.** That gave 1.6, and the surge then served over twice the load, because collectors that are behind send several batches at once.
  The best 5 s of the surge now count as capacity too.
- **Probes are too few to matter.** With every gateway down, the generator made 18,000 tries a second, where its clients account for about 3,000. Probes now hurry only for their first 3 s.
- **A socket's time-out is a request's.** It does not cover sending a large body to a stalled gateway. The first alarm for that could also close a connection that had just been
  given back, since cancelling a running task reports success.
- **The check of averages was sound.** It called a right average of one row wrong, by 9 millionths: it had summed decimals, taken a late row's float out again, and allowed
  the rounding of one row. Twins have short histories, which made such groups common.
- **All farms end on the same batch.** One that had given up did not, and `--resume` then missed rows that had never been acknowledged. The result now holds each farm's progress.

The generator takes 1.1 cores at this load. Its busiest second was 3.3 of its 4, at the start, and it stayed under 2.5 in the collapses.
