# Blackouts with an hour stored

**Problem.** With an hour stored, [calm after a blackout had never been seen](what-a-cold-node-costs.md#an-hour-stored) at the reference load.

We kept one cluster at a quarter of that load, with 20 storage nodes, and killed it again and again. Each row is one run, on a machine whose other cores were overloaded.
The builds differ in more than is named, so **no change was timed alone.**

| Build | Cores | Caught up after, s |
|---|---|---|
| ea3effea | 4 | Not within 140. Sound nodes were failed over 11 times. |
| [Small pages](small-pages.md), and minutes stored with each flush; under a profiler | 4 | 95 |
| zstd-jni 1.5, and no deadlock among scans that start minute totals | 5 | 83 |
| [Heirs that fit](heirs-that-fit.md); without the benchmark's probes | 5 | 43 |
| The same, with a narrower door for queries, which was not kept | 5 | Not within 58 |

In the fourth run, the p99 was back at its earlier level after about 50 s. That level was near 100 ms, so the cluster was calm in only about half of the seconds, both before and after the fault.

One run at full size on 16 cores, of bab08f64, was blind for 50 s and **calm after 60 s**. It had small pages and the fixes for minute totals. The targets of 18 s and 25 s are missed.
A run of 8b6f3851, with zstd-jni 1.5 but the old heirs, was blind for 43 s and calm after 48 s. Neither run was watched for five minutes.

That second run also killed a host, which was blind for 7.4 s and calm after 14 s. **It failed when all hosts were killed and started 12 s apart:** blind time was 127 s, and it caught up 77 s after the last kill, but was not calm within 90 s.
We have not found the cause. Our guess is that each host's cold start, failover and returning regions need more processor time than 12 s leave.

## Where the first 30 s go

| Of the storage nodes' time | |
|---|---|
| Compiling | 38% |
| Starting, after the JVM itself | 10% |
| zstd-jni 1.6, which links all its functions at the first call | 8%, or 0.25 s on each node's loop. Version 1.5 has no such step. |
| Decoding the leader's orders, which repeat whole schemas while regions open | 5% |
| Applying the log | 3% |

The disk nodes spent 18% of their time on scanning journals, and 13% on reading records for replays. A journal held up to ten minutes of entries, which lengthens the scan.

## The door

A query gives up its place after 0.24 s, so a door with 64 places holds nothing back while every query is slow. We tried 24 places, each kept for up to 2.5 s while no later request was on time.
It refused many more queries, and caught up later. The disk nodes were also slower in that run, for a reason that we did not find.

## Lossy links

With a tenth of all packets lost on every link, 4 of 60 simulated runs failed a sound node over. One node may now be silent for four times the pause that many hosts share, where it had twice that, and none of the 60 does.

When only one host of six lost packets, at a twentieth of the reference load, calm came after 7.2, 15.9 and 17.0 s. The target is 15 s. The host was found slow after 4 to 6 s, and was empty about a second later.
In the two slower runs, the balancer then moved 16 regions every 5 s, and most of the later slow seconds came with those moves. Putting off moves that only even out the numbers has not been tried.
