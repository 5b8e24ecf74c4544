# Taking over: primers and open heirs

## Problem

A killed host was blind for 1.2 to 2.6 s, against a limit of 1 s. A new owner opened a manifest, replayed minutes of log and computed the hour's totals again, just when the cores were fullest.
A prototype had put a failover and its return at 11 core-seconds for about 500 regions, and counted 156,000 fetched pages in six restarts. Its totals in the manifest cut the rows read from 456 to 83 million, and did not shorten blind time.

Our runs have a tenth of the reference load on four cores of their own, with ten storage nodes on five hosts and an hour or more stored. A kill takes 140 of 623 regions, nearly twice the reference's share.
The rest of the machine was full. Nothing here was measured at full size.

```sh
tallow bench fleet --cluster c --pin 23-26 --scale 0.1 --seed 72 --resume last.json \
    --warm-up 45 --duration 15 --fault kill:host --repeat 3 --fault-gap 25
```

## Where the first second goes

These are three kills with neither primers nor open heirs.

| Seconds after the fault | |
|---|---|
| 0.01 | The signal has arrived |
| 0.10 to 0.20 | The leases are revoked |
| 0.17 to 0.27 | The median region's orders arrive |
| 0.41 to 0.56 | It is open |
| 0.76 to 0.96 | The struck regions have answered |
| 1.01 to 1.28 | All have, in a second round |

Linux frees a process's memory before it closes its sockets. A lone process's socket closed 3 ms after a kill with 10 MB, 16 ms with 100 MB, 46 ms with 300 MB and 92 ms with 600 MB (medians of five). That explains a good part of the first step, and we know no remedy in Java.

From 0.1 s to 1 s all four cores are full, so blind time is work divided by spare cores. By `perf`, the survivors spend 3.5 core-seconds in the first second, where they usually spend 1.6.

| Extra core-seconds in that second | |
|---|---|
| Storage nodes' messages, futures and interpreted code | 0.46 |
| Compilers, in all roles | 0.38 |
| Disk nodes | 0.25 |
| Coordinators | 0.23 |
| Scans, the probe's included | 0.14 |
| Replay | 0.12 |
| Gateways; collectors | 0.11; 0.09 |
| Computing totals | Under 0.03 |

No row is large. The leader's own host adds an election, which ended at 0.26 s in the one such kill that we timed.

## The primer

A flush copies the cells of the totals in memory, and stores them compressed as one object. We avoided the word checkpoint, which names a backup's cut.

| Choice | Why |
|---|---|
| An object beside the manifest, not in it | Every compaction would write it again |
| Copied as the flush begins | A copy on a worker would have to undo later writes |
| Optional | Splits, backups and the archive need not know of it |
| The stored rollup stays, but only for blocks that have settled | Queries of three hours need it |
| No indexes or last values | Not built. Heirs hold the indexes already, and last values did not show in the profile. |

## The open heir

| Option | Verdict |
|---|---|
| A cache of bytes, primer included | Built. It is commit e389a95e, and still what a takeover falls back on. |
| A replica that mirrors flushes and corrections | Not built, for the reasons in [the first design](heirs.md) |
| **An opening that begins early, and begins again at each new manifest** | Chosen. It is the replay's own code, and the primer makes reopening cheap. |

| One run of three kills each | Neither | Primer | Primer and open heir |
|---|---|---|---|
| Blind, s | 0.86, 0.96, 0.76 | 1.04, 0.69, 0.74 | 1.17, 0.63, 0.97 |
| The median opening, s | 0.23, 0.28, 0.23 | 0.24, 0.18, 0.23 | 0.18, 0.09, 0.30 |
| Regions that were open on their heir | | | 96, 76, 43 |
| Storage nodes' extra core-seconds in the first second | 1.36, 1.41, 1.54 | 1.57, 1.21, 1.51 | 1.06, 1.14, 1.29 |
| Their memory, GB | 3.00 | 3.06 | 3.42 |
| All busy cores beforehand | 1.59 | 1.41 | 1.57 |

**The primer alone gained nothing that we could measure at a kill.** The stored rollup had already made totals cheap. It may matter in a blackout, which we did not time.

Most heirs were not ready. An heir made one read a turn, and then rested for up to 49 times its wait for the disks. It now takes eight regions a turn, and opens each in the step that reads its manifest.
With that, small pages and the memtable's columns, one cluster took seven kills 30 s apart, with open heirs on for every other one. Our time limit ended that run before its last check of all rows.

| | Primer | Primer and open heir |
|---|---|---|
| Blind, s | 0.80, 0.96, 0.82 | 1.10, 0.84, 0.62, 1.07 |
| The median opening, s | 0.17, 0.13, 0.20 | 0.16, 0.09, 0.03, 0.04 |
| Regions that were open on their heir | | 72, 118, 112, and 136 of 169 |
| Storage nodes' extra core-seconds in the first second | 1.60, 1.50, 1.33 | 0.99, 1.38, 1.07, 0.97 |

The first kill met cold code, and the last a larger host. So open heirs save about a quarter of the storage nodes' work in that second, and most of the median opening. **Blind time does not tell the two apart,** since the slowest region decides, and a fifth were still not open.
We kept them for the work that they save. That is a judgement, which a run at full size should confirm. The limit of 1 s was missed in some kills, and the goal of 0.5 s in all.

Five hosts restarted 12 s apart on three cores, which were 47% busy, were blind for 2.4, 5.4, 7.9, 17.3 and 8.2 s. That run came before the quicker filling, and **misses** the limit of 5 s.
A restart cost the nodes at least 15.6 core-seconds, of which the compilers took 5.7. Heirs had 2% of the time, and at the fifth kill hardly any region was open on one.

In the simulator, open heirs may cost calm on very busy cores. Of 23 blackouts between seeds 20007 and 20205, two did not stay calm, and none with heirs kept closed. Two others failed with one region a turn, so the quicker filling is not the cause.
So few runs prove nothing. An heir applies each briefing's batches at once, outside the budget for background work, so we tried that only on idle cores. Seed 20007 of `PeakTest`'s hardest runs then passed, and 20210 failed. It was not kept, and **the cause is not known**.

## Small pages

Pages now end after 8 KB, and those up to 32 KB apart are read together. `SmallPagesTest` has an hour of 100 turbines with 40 fields. Both columns read neighbouring pages together.

| On a new owner | 64 KB | 8 KB |
|---|---|---|
| One field: reads; KB read; KB cached | 4; 414; 418 | 6; 63; 69 |
| All fields | 4; 780; 786 | 4; 781; 793 |
| Stored, KB | 782 | 783 |

Their gain in a cluster was not measured alone.

## Planted faults

| Fault | Caught by |
|---|---|
| The heir does not compare manifests | 4 of 24 seeds of `OpenHeirsTest`, 2 of 60 of `WritePathsTest`, and `tallow check promises` with seed 1 |
| It skips the log's tail | All 24 seeds, and 24 of the 40 random runs with SQL |
| It forgets batches' ids | `OpenHeirTest` |
| A correction keeps the primer | All 24 seeds |
| A primer counts deleted rows | `PrimerTest`, and 4 of 40 seeds of `MinuteTotalsTest` |

Without a fault, that seed of `tallow check promises` passed with 1,214 takeovers by open heirs.

## Wrong guesses, and what is left

- That totals and the replay were the cost of a takeover. Together they were under a tenth of it.
- That heirs were ready. Nothing counted it before `tallow_storage_takeovers_total`.
- A compaction makes an heir read its region's log again. Swapping only the manifest would save that.
- In the 13 s after a kill in which regions return, the coordinators spend 2.6 extra core-seconds, more than the takeover costs. Moves in groups were not built.
