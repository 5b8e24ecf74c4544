# What grew with the cluster on the leader

**Problem.** One thread has to serve 1,000 hosts: 20,000 probes a second, 62 schema changes a second, and 75,000 regions.
`tallow bench coordinator` drives three real coordinators with stand-in nodes, which use real sockets and hold no data. The figures
in this section are single runs on a shared 32-core machine with a load average of 20 to 110, so they show causes and not speeds.

| Version | Result | Cause, from a profile of the leader's thread |
|---|---|---|
| 76291c7 | Had not finished starting after two minutes | 90% of samples: each disk node's request for its duties, every 2 s, walked all 4,000 leases |
| Leases indexed by disk | 3,161 healthy leases revoked | 51% of samples: every placement listed all usable leases. The balancer added 16,000 moves, and probes fell behind. |
| ff9096a | No false failover. Schema change p99 0.56 to 1.07 s; takeover 3.2 to 13 s | The balancer's round and the repair check walked all regions. A takeover rebuilt all indexes and opened 5,000 connections at once. |

**The lesson of the second row** was not the slow code. An overloaded leader took its own lateness for others' silence, and each
false failover made more work. The detector forgave only pauses over 400 ms, and this leader was never that late, only always a
little. Silence is now measured on a clock that moves at most 150 ms between the detector's ticks. A starved leader therefore
detects later: 4.9 s in one run, instead of 2. That is the better way to be wrong. Mass silence across hosts also waits four times
as long.

**The balancer fought the placement.** New tables may overfill a node to keep a group together, and the balancer undid that while
tables were still being made, although the next ones would have filled the emptiest nodes anyway. It now rests while the region
count grows by over 5% a round.

**The feed.** Coalescing rounds saves messages but not bytes: every gateway needs every change. So gateways that are equally far
behind get the same reply object, which the transport encodes once, off the loop. Only a change of owner is announced at once.

**The benchmark's own fault.** It first had a gateway on each host, on the loops of the storage stand-ins. Decoding 1,000 copies of
the feed in one process is the likely reason why their heartbeats starved; the leader handed over, and the process ran out of
file descriptors. Gateways now have their own loops, and there is one for five hosts.

**Where it ended.** Three runs of `tallow bench coordinator --seconds 30` at 1e99c6f, on the same shared machine:

| With stand-ins | Load average 58 to 27 | About 27 | 28 to 80 |
|---|---|---|---|
| Leader, cores | 1.47 | 1.44 | 1.28 |
| Schema change p50 and p99, ms | 145, 397 | 158, 390 | 206, 515 |
| One host silent until reassigned, s | 2.22 | 2.37 | 2.34 |
| 400 storage nodes silent until reassigned, s | 3.40 | 3.30 | 5.39 |
| Leader killed until a schema change is done, s | 1.21 | 1.34 | 5.83 |
| False failovers | 0 | 0 | 0 |

Schema changes at this size are slower than the 250 ms that is asked at the reference load. The cause is not established. An earlier
profile had the leader's thread 60% busy with no single hot spot; the disk was shared with other work, and the balancer was moving
regions throughout. It was never run on a quiet machine.

**Not built.** Several entries in flight, and followers that serve the feed. They are the next steps if the thread fills up.
