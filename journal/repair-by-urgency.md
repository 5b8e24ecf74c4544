# Repair by urgency

One batch of transfers ran at a time, for the whole cluster. Only a batch of balancing gave way to a repair. With copies that never end, the real leader on paper hosts
never began a repair behind a drain, behind an earlier repair, or behind another cell's.

| Option | Result |
|---|---|
| Batches bounded in bytes | Not built. A region can hold 4 GB, which is a minute's copying, and the leader knows sizes only from a slow survey. |
| A procedure for each cell | Not built. A second loss in the same cell would still wait. |
| Repairs join the running batch, and each disk orders its own fetches | Chosen. The disk counts an object's holders when it compares folders, so the order needs no message. Nothing waits for more than four objects. |

A disk that lacked 48 last copies and 48 moved objects used to fetch 24 of the moved ones first. It now fetches at most 8.
In `tallow check repair`, the first object was repaired 10.0 s after that was due, while a new disk was being filled. Those 10 s are the time-out of the leader's call to the busy disk.

Batches were later bounded in bytes as well, from the balancer's survey: 4 GB of repairs or 1 GB of moves for each disk. A new disk used to be given 64 regions of 1 GB at once.
Until it had them, each had only two copies on its recorded disks, and no other cell was balanced. A cell with nothing under way now joins the running batch too.

## Pace

The rate falls with crowded cores and slow syncs, down to a floor that depends on urgency. It does not rise above 64 MB/s by itself, since a node cannot see how full its link is.
`repair-rate` raises it. The effect on the latency of writes was not measured.

## Copy sets

Twenty disks with 6,000 regions used 1,136 of their 1,140 sets of three. So any three hosts of a cell that were destroyed together took rows with them.

| Option | Result |
|---|---|
| Fixed groups of three disks | Not built. A lost disk would be refilled from two others onto one, and hosts could only be added in threes. |
| Reuse the sets that exist | Not built. It needs an index of pairs in the replicated state. |
| A hash ranks all sets, and the third disk completes the lowest that load allows | 147 sets. After four more hosts, 287 of 2,024, and still 287 after a disk's repair. |

By arithmetic, five hosts of a thousand that are destroyed together now take objects with them 0.07% of the time, and before 0.5%. Logs are placed as before, and add a risk of the same order.

## What went wrong

A new host takes only its share, on 6, 16 and 100 hosts. For a host that makes the number of cells grow, see [dividing a cell](dividing-a-cell.md).

One simulated drain ran out of time, because a former disk waited 30 s for each of two dead peers before it looked at its duties again. It now first asks them a question that times out in 2 s.
In another run, four flushes that had begun before two disks died each waited 15 s for them, one after another. A flush now gives up as soon as its region has other disks.

The first pace let a slowed fetch keep its place while it rested. On crowded cores, `tallow check repair` then found a disk still catching up a minute after its objects were dropped, and urgent fetches would have waited too. Each urgency now rests by itself.

That did not cure the check, which was then taken to fail in its setup. Its history showed that it failed at its end. A disk node asked for its duties only between comparisons, and a comparison lasts until all its fetches end.
So a node that was being filled never learned that the table had been dropped. It now asks every 20 s regardless. Four large objects at a sixteenth of 1 MB/s could also buy minutes of rest, so a rest now ends after 10 s.

The change to resting had made the pace milder: with syncs of up to 30 ms, moves took 1.8 times as long as last copies, where `RepairOrderTest` asked for 2. The test's disk had been slowed to 60 ms to pass.
It is back at 30 ms, and the share now falls with the cube of the syncs' time, not the square.
