# Heirs: a cache, not a replica

## Problem

At the reference load a killed host was blind for 1.9 to 3.7 s, and a silent one for 2.5 to 3.9 s. One such fault made 10,700 object reads and
1,450 log reads, on survivors that had run none of that code. The [standby on suspicion](standby-on-suspicion.md) hid this behind a wait of 1.6 s,
which a kill never had and which detection has since cut to 0.5 s.

## What an heir is

| Option | Verdict |
|---|---|
| A second open region that applies the log | Not built. Each flush, compaction and lost message must be mirrored exactly, and a race at the moment of death spoils it all. Applying the rows of 666 regions at the failover took 46 ms of processor time in all, so there is nothing to gain. |
| The heir polls the disks | Not built. That is a call for each region and round, and the disks know neither the manifest nor what is acknowledged. |
| A cache of immutable bytes that the owner feeds | **Chosen.** Parts of objects go by name, and batches by epoch and entry. A region opens exactly as it did before and merely asks the cache first, so splits, moves, schema changes and lost messages need no code. |

Hot pages are remembered as fields, not as page numbers, since those change with every flush. Heirs are named in Raft, because the leader may be
the one that fails. An off-by-one planted in the cache's entry ranges fails 292 of 300 simulator seeds.

## Pages alone, or the log too

Pages alone are 43235e2, and f562586 adds the log. For the comparison both sides were built from 41401e5 with some logging, one with the log turned off.
They took turns three times on one cluster at the reference load, on 32 cores, with 15 to 30 minutes stored:

```sh
tallow bench fleet --dir DIR --resume FILE --warm-up 30 --duration 10 --repeat 2 --stall 2 --fault-gap 3 \
    --changes-at-fault 40 --fault kill:host,stall:host,kill:leader-host
```

Faults came faster than the balancer, so most victims held 1,400 to 1,950 regions, not 750. The table leaves out the first run, which had a noisy
host and began with an even cluster.

| | Pages alone, 12 faults | Pages and log, 18 faults |
|---|---|---|
| Log read from the disks in a fault | 75 to 274 MB | 2 to 80 MB |
| Silent host with the leader elsewhere: from the first orders until the last region is open | 0.5 to 1.0 s | 0.2 to 0.3 s, and once 0.8 |
| Blind time, killed host: median (range) | 1.6 s (1.4-2.1) | 2.1 s (1.8-2.6) |
| Silent host | 1.6 s (1.5-1.7) | 1.7 s (1.2-2.3) |
| Killed leader's host | 1.7 s (1.3-2.4) | 1.5 s (1.0-2.0) |
| Cores, half a minute after a cold start | 15.0, 16.1 | 15.7, 16.3, 16.5 |
| Memory of the storage nodes | 22.9, 23.4 GB | 25.0, 25.2, 26.0 GB |

Lazy loading (d274277) was blind for 3.0, 3.1 and 2.7 s in a run on a quiet host, with evenly loaded victims.

So the log halved the time to open, for 2 GB and perhaps half a core, and **did not shorten blind time**; after a kill it was longer, perhaps because new heirs were
then reading the log too. In most faults all regions were open
after about a second, and the probes ended up to a second later. The log was kept on a judgement, not on these figures: opening is what remains once the next
section's waits are gone,
and because without it that time grows with the rate of writes and the age of the last flush.

## Where the time went next

| Found | Done |
|---|---|
| With 40 changes in flight, 500 to 4,000 scans in each fault took over 100 ms, with a median of 120 to 450 ms in the version check. Most were at regions that had not moved: their tables were marked, and the leader was busy. | A change that waits for a failover takes its mark off, and marks again 0.5 s after the table serves. |
| Those changes committed as soon as the regions opened, and the waiting queries started again. | The same. And a scan that another region has answered skips the check (S6). |
| New heirs fetched, and new owners loaded whole hours, while requests still waited | Heirs are named after the failover, and an owner loads only the hot pages. |
| A region that failed twice in 30 s, or whose heir was new, read 7 pages of log in a row from the disks: 123 MB for 1,196 regions | A new heir catches up on the log. |
| The first scans rebuild per-minute aggregates: 44% of the storage nodes' samples in a fault | Nothing. Keeping them on the heir would mean running every query twice. |
| A restarted node met its first regions with cold code: 0.8 s in a rolling restart on a busy machine | It rehearses on paper disks before it takes a lease. |
| Each assignment pruned the dead lease's log, by looking at every region that had left | Only the last does. |

A host's leases were already revoked and assigned in shared Raft entries, and their fences took 8 to 19 ms, so one fence for each disk was not built.
A change of leader costs its election, 0.15 to 0.3 s after a kill. At the reference load the first orders then left 0.3 to 0.6 s later, where a leader that
survives needs 0.2 to 0.45 s from the kill. The new one took 0.07 to 0.25 s of that to find the host dead, and then committed more slowly, probably because
its code is loaded but not yet compiled.

## Result

With those changes (69b29f0b), an hour stored and victims of 838 to 1,039 regions, three faults of each kind left a killed host blind for 1.4 to 1.7 s, a silent
one for 1.2 to 1.4 s, and the leader's killed host for 1.5 to 2.2 s. Silence meets its limit of 2 s; a kill **misses** its 1 s. All nodes took 41 to 43 GB, against a limit of 40.
Pages alone were not measured again, and would save about 2 GB.

At a tenth of the load on ten quiet cores, a planned move was blind for 0.02 s. A rolling restart of 17 nodes failed no request and was blind for 0.35 s, against a limit of 0.25.

## Wrong guesses

- That applying the log would be the cost of opening. It was the chain of reads, each 20 to 70 ms on saturated cores.
- That warm regions would be enough. They moved the wait to the coordinator.
- That small runs would show the reference load's bottleneck. With four hosts on ten cores the version check took 25 to 130 ms, and looked minor.
