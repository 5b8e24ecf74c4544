# Cells keep placement from decaying

**Problem.** On 200 real hosts, the median storage node went from 121 sockets to 402 in 15 minutes. One node's regions lay on 82 disks and
one tenant on 101 nodes, where 24 and 64 were promised. A calm cluster moved 3% of its regions in three minutes, and 19 of 50 rolling logs chose one disk.

All figures below are from `PaperFleet`: the real leader under a seeded clock, over hosts with no data, whose load wavers by 40% between surveys.
It showed the same decay in 0.2.0's placement. After six rounds of failures on 200 hosts, a node had up to 120 disks (median 63) and a tenant 115 nodes.
Ten calm minutes then moved 928 of 15,000 regions. On 1,000 hosts, after two rounds, it was 146 disks and 203 nodes.

## A node's disks

Only new regions went to their owner's stretch of 24 disks. A region that moved kept them.

| Option | |
|---|---|
| Copy a region to its new owner's stretch | Not built. Every failover would copy a node's whole history, just after the cluster has lost a host. |
| Move only to nodes whose disks already include the region's | Not built. Stretches overlap by steps, so few nodes qualify, and each new host shifts them all. |
| Cells worked out from the list of nodes | Not built. Chunks of a list shift when a node leaves, and hosts join rack by rack. Hashing gives cells of uneven size. |
| **Stored cells** | 23 disks after 40 rounds and 64,741 changes of owner, with no copy moved. The same code with one cell: 156 disks. |

The price is paid when the number of cells grows: see [dividing a cell](dividing-a-cell.md). Nodes are assigned, not hosts, since nothing prefers a local disk.

Connections were never closed, so even a rare visit to another cell would have added up. A node with over 64 now closes idle ones.

## A tenant's nodes

The balancer spread a tenant further whenever nothing else could move, and nothing ever took it back.

| Change | Nodes of the largest tenant |
|---|---|
| The balancer spreads a tenant only if it alone makes a node heavy, and gathers one that has too many | 64 at rest, from 115 and 203 |
| An owner's heirs include at most one node that is new to such a tenant | 64 while ten hosts fail and stay away; 72 without this |

A failover always honours the heirs, since blind time matters more. A new tenant in an empty cluster also takes more nodes, until others arrive.

## A calm cluster

Regions moved on 200 hosts, from the second to the twelfth minute after the last failure:

| Surveys averaged | Levelling stops at 25% | Once begun, it goes on to 15% |
|---|---|---|
| 3, about as before | 1,423 | 3,954 |
| 10 | | 65 |
| 20 | 154 | **40** |

Going deeper alone makes things worse, since it chases noise. Averaging alone leaves nodes at the edge of the band, which cross it one by one.
Splits still use the quick average. With hosts also getting their own regions back, the figure is now 0, and 5 of 76,180 on 1,000 hosts.

## Logs that roll at once

An offer counted only once its segment was committed, so all who asked meanwhile got the same emptiest disk. Offers now count for a second.

## What went wrong

- The search for misplaced copies first walked all regions whenever any had moved. That took 80 ms for 76,000 regions on a busy machine, and would have run every second.
  It now looks at those that changed, 4,096 at a time.
- Heirs with too many regions came up for review before heirs in the wrong rack, used the whole budget, and had nowhere better to go. With one large rack and two small ones, the others never got their turn.
