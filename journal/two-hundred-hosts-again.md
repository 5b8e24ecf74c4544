# Two hundred hosts again

**Problem.** A run of 0.2.0 on 200 one-core hosts led to [cells](cells.md), [racks](a-rack-is-a-large-host.md), [cheaper schema changes](cheap-schema-changes.md) and
[another collector](jvm-flags.md). None had been tried on that many real hosts. `git show 87487fd3:docs/scaling.md` has the method and figures of the run that followed.

Both runs had 200 hosts, 90 tenants and 5 million samples/s. The first one's layout is not known, so its gateways, generators and use of TLS may have differed. It made
3,750 schema changes a minute for only part of the time, and the second throughout. Each is one run, on shared processors.

| | 0.2.0 | `b9cd5ebf` |
|---|---|---|
| Sound nodes failed over | 38 in 25 minutes, 17 of them on hosts that lost processor time | 1 in 32 minutes |
| Schema change, p99 at 3,750 a minute | 4,195 ms | 186 ms |
| The leader's loop | 75% | 37% |
| The leader's death at that rate | 13.8 s | 1.97 s; 3.6 s if its host stalls |
| Twenty hosts stall | Blind until they woke | 4.8 s |
| Disks of a node; nodes of a tenant | 82; 101 | 23; 64, twice 65 |
| The median storage node's sockets | From 121 to 402 in 15 minutes | From 163 to 154 in 31 minutes |
| While loading | 46 hosts called slow, 3,899 regions moved | 3 called starved, about 2,600 moves |
| Regions moved without faults | 3% in three minutes | 4.7% in ten |

## Noticed, and left

- **Hosts that flap.** Nine hosts were called starved, several again and again. One could be healthy after 10 s, and starved again within a minute or two.
  The model of placement in `LastingPlacementTest` moves nothing when calm, but that did not carry over to hosts whose processors are shared.
- **Loading still moves a sixth of the regions**, though hardly any host is in doubt then.
- **A heap that fills.** The node that was failed over needlessly grew by 10 MB a second until it reached its heap's size, and fell silent just then.
  23 storage nodes passed 1.4 GB at some time, and the others kept their leases. An allocation stall in ZGC is a guess. The next run should log collections.
- **Slow probes after the rack's failover.** The regions were open, so the time went elsewhere. The gateways refused some requests in both slow stretches. Some
  retries named a storage node that had not answered, on a host that was a third idle or more.
- **The probes are a load of their own**, so the second half's p99 mixes their cost with that of the faults.

## A third run

[docs/reference/scaling.md](../docs/reference/scaling.md) gives it. It had the same layout, on other machines that lost less time to their neighbours, and many other changes came between.

| | `b9cd5ebf` | `d57914ea` | What changed |
|---|---|---|---|
| The leader's host stalls | 3.56 s | 1.19 s | [It is judged during the election](the-leaders-host.md). A new leader led after 0.5 s, revoked at 0.66 s, and all regions were open at 0.9 s. |
| It loses power | 1.97 s | 1.46 s | The same. The first time its port refused, and the second it was silent. |
| A rack stalls | 4.79 s | 2.44, 1.74 s | The benchmark's client, below |
| A slow host | 2.03 s | 1.81 s | |
| Regions moved in ten calm minutes | 704 | 14 | Cures start only when requests suffer |
| Most nodes of a tenant | 65 | 60 | |
| Needless failovers | 1 | 3 | |
| The leader's loop | 37% | 40% | The cuts in entries and reviews do not show here |
| Schema change, write and largest tenant's query, p99 | 186, 53, 259 ms | 184, 52, 143 ms | |

**The rack's slow probes** did not come from silent disks or relays, which were the suspects. The slow queries were nearly all in one gateway's log. The client sent a silent gateway's
requests to the next in its list, so one gateway got three shares, went from 0.4 to 0.9 cores, and refused probes at its door after 2.5 s. The client now spreads them.
That changes the benchmark and not the system, and a gateway with three times its load was not tried again.

**Room for ZGC did not stop the failovers.** No collection began above 71% of the heap, and there was no allocation stall. Yet a node fell silent 0.1 s into a young collection of 1.1 GB.
So the earlier one may not have been an allocation stall either. Only 62 of 22,000 collections were young ones, and the longest of those began with 1.1 GB in use.
Bounding them with `ZCollectionIntervalMinor` is the next thing to try, with safepoints logged.

**The leader's loop** was profiled on its host: procedures' steps 17%, applying committed entries 10%, sending orders 10% and taking their confirmations 8%, encoding entries 8%,
reviews 6%, probes 6%, disks' duties 6%. No single cut would bring 1,000 hosts within 40%.

The figures of 0.1.0 on 25, 80 and 821 hosts, and those of stand-ins, were last in `docs/scaling.md` at `b9cd5ebf`.
