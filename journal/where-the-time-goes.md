# Where the time goes

**Problem.** Before choosing what to speed up, we wanted the reference load's times beside the hardware's limits, phase by phase.
**The result:** disks and the network hardly count. In calm the tail of writes is the clock's tick. After a fault, nodes wait for cores, of which compilers take up to a third.

These are single runs of ff91bd00 on a 32-core AMD EPYC virtual machine, with 100 nodes, 6,000 regions and an hour or more stored. The first loaded the history, and three more resumed that cluster. No answer was wrong, and no failover false.
Commit c14f7eba has the tools: a trace of every request and opening, `bin/floors`, and `bin/where-time-goes`, which samples each thread's `schedstat` and the kernel's other accounts.

```sh
bin/where-time-goes $PWD/w kill bin/tallow bench fleet --seed 72 --connections 64 --dir $PWD/w/c --out w/result.json \
    --warm-up 80 --duration 10 --changes-at-fault 40 --fault kill:host,kill:host,stall:host --stall 4
```

## The table

A phase gives the seconds after the fault until half, 90% and all of its nodes, regions or tenants had finished. Shares are of all cores' time, from about the row with shares above until this row's 90%.
Sending is part of the kernel's share. "Disk" is the time in which any thread waited for it. "Queue" is the mean number of the nodes' threads that waited for a core. On 32 cores the shares include the generator, which takes about three.

| | Took | Limit | Computing; kernel; idle, % | Disk, % | Queue | Why the last were last |
|---|---|---|---|---|---|---|
| **Steady, 32 cores** | 8.9 cores | About 4 | 30; 11; 60 | 5 | 8 | |
| A write: typical; slowest 1%, ms | 6.0; 34 | 0.4 | | | | 99% of them were due on the tick, with 300 others. Off the tick, p99 is 16. |
| A turbine's query | 3.3; 21 | 0.13 | | | | Not the tick, which has 19% of them, but [more work](the-tail-of-small-queries.md) |
| A farm's | 3.2; 18 | 0.13 | | | | Not examined |
| The largest tenant's | 11; 53 | 0.13 | | | | Not examined |
| A schema change | 31; 69 | 0.4 | | | | Not examined |
| **A killed host, 32 cores** | 1.31 s | 0.14 s | | | | |
| Its leases are revoked | 0.38, 0.42, 0.42 | | 54; 23; 22 | 5 | 36 | No tail |
| New owners are chosen | 0.44, 0.47, 0.47 | | | | | No tail |
| They begin to open | 0.61, 0.74, 0.89 | | | | | They waited for [the pace of orders](the-phases-of-a-kill.md) |
| 843 regions are open | 0.71, 0.93, 1.16 | | 68; 16; 14 | 6 | 77 | The last three nodes waited for a core 3 to 4 times as long as they ran, with 17 to 20 regions where the median is 14 |
| Tenants have written and read | 1.07, 1.25, 1.31 | | 67; 15; 15 | 8 | 68 | Each waits for its last region |
| **A blackout, 32 cores** | 27.2 s | 4.2 s | | | | |
| Storage nodes listen | 5.8, 6.6, 6.7 | | 64; 21; 13 | 0 | 83 | No tail. Gateways follow, at 8.1. |
| New owners are chosen | 7.4, 7.6, 7.8 | | 75; 11; 13 | 0 | 48 | No tail |
| Regions are open | 13.6, 16.1, by 20.1 | | 86; 12; 2 | 1 | 174 | The last tenth lay on half of all nodes, so no node was the slow one |
| Tenants have written and read | 20.2, 24.4, 27.2 | | 76; 12; 12 | 2 | 119 | More work: large tenants' queries, 7 s after the last write |
| **A blackout, 16 cores** | 43.1 s | 8.3 s | | | | |
| Storage nodes listen | 8.0, 8.1, 8.2 | | 73; 21; 5 | 0 | 99 | No tail. Gateways follow, by 11.6. |
| New owners are chosen | 9.7, 10.2, 10.5 | | 89; 11; 1 | 0 | 83 | No tail |
| Regions are open | 21.2, 27.5, by 34.6 | | 88; 12; 0 | 1 | 186 | As on 32 cores |
| Tenants have written and read | 32.5, 38.6, 43.1 | | 86; 11; 2 | 3 | 155 | The three largest tenants' queries, 8.5 s after the last write |

After a blackout, moves also open regions, so the last opening is given by the last probe's write. Nothing was read from the disk, since the page cache outlived the processes. A loss of power would be slower.

## How the limits were counted

- **Requests.** This machine takes 0.26 ms for a sync and 0.04 ms for a round trip between idle processes. A write or a schema change needs three round trips and a sync, and a query three round trips. That counts no processor time, so nothing can reach it.
  A prototype with the same processes, hops and syncs and no other work had a write p99 of 12 to 15 ms, at half the load on eight cores. The 4 cores are an estimate from that prototype.
- **A kill** needs a few such round trips and syncs, and one round of probes, which alone took 0.12 to 0.15 s.
- **A blackout** needs 100 JVMs to start, which took 124 core-seconds in the cheaper run, and a round of probes. That counts no replay.

## Who computes

| Cores | Steady | Kill, until revoked | Kill, until open | Blackout, opening, 32 cores | The same, 16 |
|---|---|---|---|---|---|
| Storage loops | 3.3 | 6.7 | 7.8 | 7.3 | 4.1 |
| Their workers | 1.5 | 1.9 | 3.6 | 3.4 | 2.0 |
| Gateways | 1.5 | 3.6 | 2.1 | 2.0 | 1.6 |
| Disk nodes | 1.5 | 2.3 | 3.3 | 3.1 | 2.1 |
| Voters | 0.5 | 1.1 | 1.3 | 0.9 | 0.5 |
| Compilers | 0.2 | 3.5 | 4.0 | 10.3 | 4.1 |
| Collectors of garbage | 0.3 | 0.5 | 1.2 | 2.0 | 1.2 |

In calm, the nodes write 124 MB a second to the disk, and 244 MB a second cross the loopback. Each storage node pauses every 2.6 s, for 7 ms at the median.

Two other kills were blind for 1.27 and 1.34 s, the second on the leader's host, and a stall for 1.31 s. In all four, 95 to 100% of the regions were already open on an heir.
[Later runs without the trace](figures-of-the-sixth-release.md) took about 0.8 s, so the measuring may have slowed these.
Storage loops double their work before any region has moved. The probes and the 40 schema changes arrive then, and we did not tell them apart.

## The probes were in the steady figures

[An earlier comparison](the-full-load-on-sixteen-cores.md#with-15-minutes-stored) had worse steady percentiles than 0.5.1's. Those percentiles ran on until the first fault, so they held the generator's own probes.

| p99, ms | Write | Turbine | Farm | Largest tenant | Schema change |
|---|---|---|---|---|---|
| The last 25 steady seconds | 28 | 20 | 16 | 27 | 86 |
| Those, and the time until the fault | 32 | 26 | 23 | 32 | 1,948 |

The last figure is of the changes that begin with the fault, which the report did keep apart. The generator now ends the steady figures on time, so **earlier entries' percentiles cannot be compared with later ones.**
The warm-up matters too. Even after 75 s of it, four of the first six seconds held over half of the slowest writes of 90 s. The host took much processor time from that first run, though almost none in those 90 s.

## What stands in the way

Nothing but the steady cost is near twice its limit. [Six changes](the-phases-of-a-kill.md) aimed at the kill's phases, and none shortened it.
Eighty storage JVMs each compile and run their own cold copy of the code, all at once. Fewer, larger nodes would share that work, and we have not measured them.
