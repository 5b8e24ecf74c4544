# No cure without harm

**Problem.** [Two hundred calm hosts](two-hundred-hosts-again.md) moved 4.7% of their regions in ten minutes, and loading moved a sixth. In
[the simulator](simulating-peak-load.md), 66 of 900 runs at peak were not calm in time. [Health](../docs/internals/health.md) has today's rules.

## What the 200 hosts showed

| Seen | Cause | Now |
|---|---|---|
| Hosts were called starved again and again, though a third of their time was idle | Waiting for a core counted as harm | Each node reports how late its loop comes to its timers. In the simulator that is 1 to 10 ms when calm, and over 100 ms when saturated. Only lag, or a loop with no idle time, counts. |
| A host with 300 ms of delay was slow only after 15 s. Both nodes were named at once, by up to 16 witnesses. | Most likely, any second in which a loop waited a fifth of the time excused the host for 8 s. It was 40% busy. | Waits excuse late answers only with 10 ms of lag |
| 2,500 moves in 40 s of loading, and dozens a minute afterwards | The balancer levelled rates, which waver, and which a load of history distorts | It levels counts. Rates only choose what leaves a saturated node. |
| A tenant on 65 nodes | While regions go back, it is on the old node and the new | Placement aims at 60 |

A tolerance of 50% for rates was considered. With about eleven groups on a node, some node of every cell would still be beyond it.
The price of levelling counts is that a busy node gets help only once it is 80% occupied, or has twice the average work.

## At peak, in the simulator

Adding up the cost of each kind of work showed that pings, relays and pulses took 26 of the 235 core-seconds after one blackout, against 5 when calm.
That was a third of what the load left over. Cold code took 81, which no policy changes.

Each row is the same 29 blackouts and 31 rolling restarts, on hosts with one core of their own, which is the hardest kind. Any change gives every seed a
new run, so differences of under five mean little. The door and the pace of flushes changed between the two halves.

| | Not calm in time |
|---|---|
| The rules above | 24 |
| Silence counts against a peer's own recent pings; one pulse at a time | 12 |
| Also: a failover goes straight home; a disk gets logs back; a node that is short of cores pings nobody; a saturated node gives twice as much | 7 |
| With the new door and pace; logs wait 30 s; a node that was just given regions gives none | 15 |
| Also: a crowded gateway lets clients go | 7 |

| Tried, and not kept | Result |
|---|---|
| A gateway whose answer is overdue stands aside | It flapped, and each time all its clients shook hands again. 16 against 12, with the next row's first form. |
| Flushes wait while the node is saturated, and then rest between turns | 22 against 12, with logs going back too. Cold flushes then broke the calm, where before they had hidden in the overload. |
| Flushes rest whenever they wait for a core | 11 against 12 |
| Large scans rest too, as they then did outside the simulator | 37 against 12. A resting scan kept its worker, timed out and was asked again. Resting has since been removed. |
| Hand back 16 at once whenever the present owner is saturated | 17 of the 31 restarts, against 10. The cold node serves none of them for seconds. |
| Hand back 4 more than the node has, also to a full host | 14, against 14 |
| Hand back in proportion to the host's idle time | 12, against 10 |
| Logs go back to a disk at once | 10 to 12, against 7 without. Its host needs its core for its regions. |

So **one step is wrong** for handing back, as it [was before](cures-that-add-no-load.md#handing-back).

## A host that returns

On nine real hosts, a return cost 12 s of late requests: the gateway got its share of clients while the host was compiling. A restarted host now takes clients only once it has
cores to spare, and logs after 30 s. On one full machine, hand-backs at 80 a second kept the cluster from being calm, so only 8 run at once while cores are that tight.
Both changes were tested only in the simulator, which has no compiler threads.

## Still open

Of 900 new seeds (450 from 20000 at 05b7401c, and 450 from 30000 at a3faca50), 17 were not calm in time. The aim of 5,000 clean ones is **missed**. Four of them were read.

- **The load is higher than its label.** The cores are slowed to fit five seconds without a flush. Runs labelled 72, 80 and 82% used about 84% afterwards, and the burst of writes on the
  clock's tick then breaks the calm every few seconds.
- **The last host of a rolling restart warms slowly,** and the host that holds its regions stays saturated meanwhile. The balancer waits for the hand-backs.
- **A blackout uses three quarters of its limit** in the median. For up to 25 s the gateways' loops are over 5 s behind, and handshakes with clients that have timed out keep them there.

## Size

Health is `coordinator/health`, `Pulse`, `Punctuality`, `Fitness`, `HeirNamer` and the classes that start cures. Constants are named numbers and durations.

| Classes, constants, lines | Health | The balancer | Together |
|---|---|---|---|
| 0.2.0 | 24, 56, 2,259 | 4, 19, 466 | 28, 75, 2,725 |
| 87487fd3 | 22, 61, 2,505 | 3, 19, 526 | 25, 80, 3,031 |
| 05b7401c | 23, 65, 2,795 | 3, 16, 533 | 26, 81, 3,328 |

There are fewer classes than in 0.2.0, and the aim is **missed** for constants and lines. The balancer's learning rounds, its second tolerance, its blend of presence and rate, and the
starved host's own pace are gone. The followers' watch on the leader's host, starting hosts and crowded gateways are new, and took more.
