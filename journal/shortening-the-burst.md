# Shortening the burst

**Problem.** Write p99 is nearly the time that [the burst on the tick](the-burst-on-the-tick.md) takes. Earlier attempts to shorten it were lost in the noise between runs.

**Method.** A throw-away build had a switch for each idea. A script set all switches at random once a second, in one running cluster, and fitted each switch's effect to the logarithm of that second's figures.
The worst 15% of seconds were capped, so this says nothing about rare stalls, nor about effects that take over a second to build up.

## At the reference load

One run of 140 s on 32 quiet cores, with an hour stored. In the median second, p99 was 30 ms for writes and 21 ms for queries of a farm or turbine. The figures are changes in percent.

| Switch | Write p99 | Write p50 | Query p99 | Gateways' cores | Storage | Disks |
|---|---|---|---|---|---|---|
| Standard error; about 1.4 times that for pinning | 1.8 | 1.2 | 2.3 | 0.7 | 1.9 | 1.4 |
| **Small appends do not wait for the entry under way** | **-8** | -1 | 0 | 0 | 0 | +2 |
| **Each node has its own phase for periodic work** | **-5** | +1 | -3 | 0 | +5 | +4 |
| The journal does not check that its file is in place (only a bound) | -4 | -5 | -4 | -1 | -3 | -4 |
| Groups of up to 4 MB are synced on the journal's loop | -3 | 0 | -1 | +1 | -2 | -2 |
| A gateway's loop parses for 0.2 ms of a burst, not 2 | -2 | -2 | -1 | 0 | +1 | 0 |
| The fourth replica is woken 25 ms later | -1 | +2 | +2 | 0 | +1 | -3 |
| Messages leave at once, not at the end of a turn | 0 | -1 | +2 | 0 | -4 | -1 |
| Small groups are synced at most every 4 ms | +2 | +40 | +2 | 0 | +2 | -8 |
| No zeros are written ahead in the journal | +3 | +4 | -1 | 0 | +2 | +5 |
| Each role has its own cores | +2 | -7 | -5 | -4 | 0 | -12 |
| Each loop is pinned to one core | +3 | -7 | -3 | -8 | -1 | -4 |
| The same, but storage loops share half of the cores | -1 | -6 | +1 | -8 | +1 | -8 |
| Loops ask the kernel for slices of 0.3 ms | +4 | -9 | +5 | +2 | 0 | +3 |
| Storage workers have idle priority | -3 | -5 | +4 | -1 | -4 | +1 |

## What was kept

**Early entries.** An owner gets about four of a burst's writes. The later ones waited for the first one's acknowledgement, and so for a second round trip to the disks.
Now eight entries in 400 ms may leave early. The first draft let single rows do that too, and `MessageCountTest` then counted 2.6 calls for each of 50 concurrent writes, where it allows 2.1. So an early entry needs 1 KB.

**A tick that avoids the whole second.** [A host's periodic work shares one tick](pauses-and-idle-work.md#idle-work), whose phase depended on when the machine had booted. Spreading the phases costs processor time,
so the shared tick now lies 50 ms past each tenth of the wall clock's second. A machine whose phase was lucky gains nothing.

These forms were timed only at a fifth of the load, on six cores of a crowded machine, for 200 s each. The figures are changes of write p99 in percent.

| | First run, standard error 3.3 | Second run, 3.0 |
|---|---|---|
| Early entries. Only the second run had the limit of 1 KB. | -10 | -5 |
| The tick at 50 ms, against an unlucky 5 ms | -10 | -6 |
| Bursts of small appends stay on the journal's loop. Not kept. | 0 | |
| Less parsing on the gateway's loop. Not kept, since no run showed a clear gain, but it deserves a longer one. | -4 | -5 |

## Two savings beside the burst

- A journal takes about 10 MB/s at the reference load, which by our arithmetic keeps it past [its mildest limit](room-for-logs.md). Each writer then asked all four replicas what they needed, 2.5 times a second.
  It now asks them in turn until room is short. That saves up to 600 of 800 calls a second. The saving in processor time was not measured.
- An owner with nothing new briefs its heirs half as often. Sixteen idle storage nodes' loops took 90, 73 and 70 thousandths of a core in three periods, beside 94, 78 and 76 for a slightly earlier build.
  The idle reference cluster was not measured again.

## Not kept

Pacing the syncs and pinning the roles each save 0.1 to 0.25 cores. But pacing adds about 2 ms to the median write, and a pinned role could not use the others' idle cores during a recovery.

Compressing live batches looked promising, since most are under the limit of 16 KB. But a write of 18.6 KB is 6.5 batches, and a cold compressor takes 130 to 145 µs for each.
Starting at 2 KB would save 7.4 of the 17.3 KB that are logged, for about 350 µs a write. Snappy would save 4.7 KB for 140 µs. We estimate that four copies of those bytes cost less.

A search for repeated and unused code on the write path found nothing worth removing.

## What is left

These are the milliseconds after the tick by which half and nine tenths of the burst had passed, at the reference load with no pinning and the other switches at random.

| Body read | Admitted | Parsed | Sent | At the owner | At a disk | Synced | Owner answers | Client is answered |
|---|---|---|---|---|---|---|---|---|
| 2, 4 | 4, 7 | 5, 11 | 8, 12 | 9, 14 | 12, 20 | 15, 22 | 18, 25 | 20, 25 |

- **Nearly half of the time passes on the gateway,** whose one loop reads, admits and sends about 40 writes. A second loop for clients' sockets has not been tried.
- **Storage loops wait for a core about as long as they run,** 2.9 s in each second, though three quarters of the cores are idle. We guess that this virtual machine is slow to wake a halted core.
- **We were wrong that queries' p99 comes from the burst.** Only 3% of small queries meet it, and the others have a p99 of 20 ms by themselves.

Before these changes, that run's steady part had a write p99 of 39 ms, where 20 is required and a prototype's bare skeleton reaches 12 to 15. The two gains do not close that gap.
It took 7.9 cores, where the roofline is about 4:

| Role | Cores | Of those |
|---|---|---|
| Storage | 4.34 | Loops 2.91, workers 1.16, collector 0.18. Merging and encoding for flushes and compactions are 23%. |
| Disks | 1.70 | Journal 0.75, objects and large groups 0.38, main loop 0.35, collector 0.18. The kernel has 0.97 of it all. |
| Gateways | 1.37 | Loop 1.13, workers 0.17. Inflating and parsing are about a fifth. |
| Coordinators | 0.37 | |
