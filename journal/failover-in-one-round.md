# Failover in one round

## Problem

A killed host was blind for 1.1 to 2.2 s. Its leases were revoked in one Raft entry, then fenced, then sealed and assigned in another.

All figures are from a quarter of the reference load on 8 cores, with six hosts and two minutes stored. The machine's other cores were overloaded.

```sh
tallow bench fleet --pin 20-27 --scale 0.25 --hosts 6 --disk 6 --stored 120 --fault kill:host --repeat 4
```

## Fence first

| Option | Verdict |
|---|---|
| Fence a process that is known to be gone, and then revoke, seal and assign in one entry | **Chosen.** If a last roll commits meanwhile, the result is dropped and the failover fences again. |
| The same for a silent node | Not built. A leader on the small side of a split could then stop a sound node. The entry costs a few of silence's 500 ms. |
| Followers fence before the election | Not built. The new leader needs the fence's answers, so it would ask again. |

Its gain was not measured by itself. With it, over four kills of the leader's host:

| | Seconds after the kill |
|---|---|
| A new leader | 0.14 to 0.21 |
| All regions assigned | 0.28 to 0.51 |
| All regions open | 0.30 to 0.71 |
| Blind | 1.2 to 2.6 |

## Open ahead

Not built. The last region opened 0.02 to 0.2 s after the last was assigned, so that is all that it could gain. Summaries are another matter: with two minutes
stored they cost little here, and with an hour they were [44% of the work](heirs.md).

## Whether heirs follow the log

One build had the log turned off. Each had four kills in a row, in one run.

| | Blind, s | p99 during the fault, ms |
|---|---|---|
| Pages and log | 1.89, 1.24, 1.23, 1.08 | 782, 614, 418, 379 |
| Pages alone | 3.00, 1.59, 2.11, 1.38 | 1,712, 889, 1,028, 532 |

The log stays.

## The rest was at the door

The benchmark's probe asks about one turbine of every farm, which reads all of a table's regions. The gateway's door counts that as a wide query. It also took the
requests that had waited for the failover as a sign of load, and narrowed just when the regions came back.

| One run each | The probe alone, with no fault, s | Blind after a kill, s |
|---|---|---|
| Before | 1.16, 0.67 | 2.57, 1.59, 1.22, 1.38 |
| A request that met a change of owner is not timed | 0.51, 0.91, 1.16 | 1.26, 0.98, 3.12 |
| Also, a scan with a tag filter is never wide | 0.43, 0.44, 0.79 | 1.08, 0.65, 0.64 |

The second is in. The third was only tried: it would let a heavy query with a loose filter in among live requests. The 3.12 s was through a gateway that had started
seconds before. So the limit of 1 s is **missed**, and the full reference load was not measured.

A wrong guess: queries that all ended 1.1 s after a kill looked like a one-second timer. They were the tail of a queue.

## A wider door after a failover

Requests that meet cold regions narrow the door just after a failover, so we tried holding it at 128 for a second after any request had waited for an owner.
One cluster at the full reference load, on 28 cores with three minutes stored, took 14 kills of its busiest host, with the rule on for every other one.

| | Blind, s |
|---|---|
| Without | 0.65, 0.84, 0.90, 0.94, 1.26, 1.61, 2.66 |
| With | 0.53, 0.77, 0.91, 0.95, 1.08, 1.61, 1.95 |

It was not kept. The times follow the host's size more than the rule: kills 9 s apart leave hosts uneven, and the slowest had about 1,000 regions, against the usual 750.
