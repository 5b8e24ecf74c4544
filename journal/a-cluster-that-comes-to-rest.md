# A cluster that comes to rest

## The problem

On [300 hosts](three-hundred-hosts.md), 13,386 regions moved in 15 minutes, 22 sound nodes were failed over, and one node kept 36 regions closed for 110 s after a blackout.
A second run had only the first change below, of those in this entry. Its leader's log is the evidence for most of the others.

## Being behind excused everything

A node that was behind with its work had no deadline for opening regions, following orders or reaching its disks. That is right when most nodes are behind, since a failover then only adds load.
Otherwise the excuse now covers at most 10 s of each deadline. In `BusyNodesTest`, a node that stays behind and cannot reach its disks, or ignores its orders, used to keep its regions and now loses them.

We considered excusing a node for as long as it opens something. A node that opens one region every 14 s would then be excused for minutes, so that was not built.

## Why regions moved

In the second run's first six minutes, which had no fault, 3,950 regions moved:

| Moves | Why |
|---|---|
| 1,458 | Off nodes that were starved or slow |
| 613 | By the balancer, to hosts that had been starved, slow or failed over |
| 1,676 | By the balancer, to other hosts. The log did not say why, and now does. |
| 203 | Back after a false failover |

Before the blackout, storage nodes were found starved and then healthy again 157 times. In 91 of those spells the verdict lasted 3 s or less, going by the end of the probation.
But four moves at a time empty a node in about a second, which is sooner than its next report can show that it is well. Eight seconds later its probation ended, and the balancer filled it again.

| Change | Evidence |
|---|---|
| A starved node gives up an eighth of its regions, and twice that share every 3 s. The balancer does not refill it for 5 minutes. | In the simulator, a host with 25 regions lost nine tenths of its core for 6 s. That caused 53 moves before, and 4 after. The two parts were not measured apart. |
| It gives up nothing in the first 3 s. The balancer relieves only a node that is saturated in two rounds. | A spell of 5 s now moves nothing (`RestlessHostsTest`). |
| The balancer's threshold lies above placement's ceiling | Placement fills a node to 125% of the average and eight regions more, and the balancer emptied it from 125% on. With stand-ins for 1,000 hosts, it moved 2,574 regions in the minute after the tables were made. |

The price is that a host which stays starved is empty 12 s after the verdict, and not one. A host that was emptied stays so for 5 minutes, unless another is saturated or fails, or tables are created.

Slow nodes are still emptied at once. They were few, and a node that is slow without being busy gains nothing from having fewer regions.

## False failovers

| Cause | Change | Evidence |
|---|---|---|
| With deputies, the coordinators seldom talk to a cell's nodes, and this network delays a first packet. The leader's probe, the followers' pings and the call to a random observer could all be late together, while the deputy heard the node. | The deputy is the observer from the cell | With those paths delayed by 2 s, a pause of 0.35 s ended in a failover in two of six seeds, and now in none. The real logs cannot show whether this was the cause there. |
| A starved host was emptied, and then failed over for a pause | A node without regions gets 30 s | 8 of the 22 in the first run |
| Both storage nodes of a host were silent for 0.7 s while its disk node answered. One such host was found starved 6 s later. | A process gets 2.8 s if its neighbours answer late, as it does on a host that reports full cores | `HealthTest`. The logs do not say how late those disk nodes were. |

Taking a deputy's report as a sign of life was rejected on paper. The report also vouches for a dead host's nodes whose answers are not due yet, which would put off every true verdict by up to 0.3 s.
A whole host that is silent for 0.5 s is still failed over, so a host that pauses for longer still counts as a false failover.

## The last starters after a blackout

In the second run, three quarters of the nodes' regions were open 31 s after the restart, and the last after 79 s. The late hosts were mostly those that had been starved before.
One of the slowest had its storage nodes listening after 27 s, where a usual one took 11 s. It then needed 28 to 40 s to open a region, on a full core of which other guests took little. When one of its nodes was failed over, others opened the 35 regions in 5 s.

So once nine in ten nodes serve, the rest are awaited for only 3 s. That bounds the regions that must [move back](a-blackout-behind-a-narrow-link.md#slow-starters) to a tenth. Clusters of fewer than ten storage nodes wait as before.

## Slow openers

A third run had all the changes above but the last. It still had 11 false failovers, six of them whole hosts that fell silent in the blackout. That blackout was blind for 119 s, until one host with a fifth of its core had opened its regions.

| Seconds after the restart | 15 | 25 | 35 | 45 | 55 | 85 |
|---|---|---|---|---|---|---|
| Regions that were opening | 7,383 | 2,989 | 1,125 | 378 | 60 | 4 |
| On how many of 600 nodes | 233 | 109 | 51 | 19 | 6 | 2 |

No move could start for the first minute, since the budget stayed shut while any node was still returning. When it opened, a region that did not open reached another node in about 2 s.

| Option | Outcome |
|---|---|
| Open the region on a second node too | Rejected on paper. The first may begin to serve at any moment, so it must release the region or be fenced. |
| Fail the slow node over | Rejected on paper. Its open regions would close again. |
| **Move a region after 5 s if its host is short of cores and three quarters of the nodes are done** | Chosen. Only a region's first move is so early, or one that is slow everywhere would never open. In the simulator, a slow host's 25 regions were open elsewhere 9 s after its failover began. |

By the code, moves that start together all chose the same emptiest node, which takes 16 at a time. So a move now keeps the place that the budget gave it, and a region that does not open takes any free place in its cell.

Opening the budget sooner at first let doubtful nodes be emptied during a blackout too. That changed a run of `FullLinkTest`, which then showed an old fault: an order that the full link had held up cost its owner the lease as soon as the link seemed clear. Both are mended.

## Stand-ins

The leader's loop, its traffic in calm and a restart of all coordinators [still miss their targets](the-leader-under-stolen-time.md#what-is-still-missed). One run of `tallow bench coordinator --tls --storage-per-host 2 --fields 100 --seconds 20` had nine saturated cores of a busy 2.8 GHz Xeon, and a profiler.
It gave 37%, 12.3 Mbit/s and 19 s, with no false failover. The loop's profile was as flat as before. Its calm phase fell among the balancer's 2,574 moves.
