# Simulating peak load

**Problem.** 0.2.0 passed the simulator and collapsed on real hosts. Simulated work took no time, so no queue ever grew, and its clients
never retried. [docs/internals/simulation.md](../docs/internals/simulation.md#at-peak-load) describes the model that closes this gap.

## Choices

| Choice | Why, and what else was considered |
|---|---|
| Clients speak HTTP to the real `Gateway` | Calling the router would skip admission, closed connections and `Retry-After`, which are the subject. The same clients run against 0.2.0 and the door. |
| A task runs first and is paid for afterwards | Its cost depends on what it does. Measuring real time or allocations would not repeat. |
| 210 requests a second, on cores five to seven times as slow as real ones | Real speed needs about five times the requests. The price is that fixed limits, such as 40 and 70 ms, bite sooner. |
| The cores are slowed to fit the load | A fixed speed would make the test easier with each saving. It now gets harder: recovery's fixed costs grow against a cheaper load. |
| A tenth of the queries read a whole tenant | With 2%, as in the reference load, 0.2.0 calmed down within 120 s in all of 27 runs. Those 2% reach up to 64 nodes there, and five here. |

A seed takes 3 to 6 s of one core on a busy machine, and not the 1 to 2 s aimed at. The profile is flat.

## Results

Runs that broke an invariant, and the median seconds until calm of the others:

| Fault | 0.2.0's request path (cd87b63), seeds 1 to 180 | 34b37ea, seeds 1000 to 1899 |
|---|---|---|
| Blackout | 17 of 20; 73 | 17 of 100; 57 |
| Stall | 0; 10 | 0; 10 |
| Host killed | 1; 31 | 1; 23 |
| Rolling restart | 15; 41 | 30; 49 |
| Split | 2; 14 | 0; 10 |
| Three times the load | 0; 8 | 0; 9 |
| Backlog | 2; 8 | 1; 13 |
| Half the cores | 13; 21 | 4; 14 |
| Cold start | 0; 41 | 13; 32 |
| All | **50 of 180** | **66 of 900** |
| Over 1,000 requests still waiting at the limit | 25 | 5 |
| Runs with a needless failover | 5 | 1 |

No run lost a write or gave a wrong answer. The aim of 5,000 clean seeds is **missed**.

The two columns differ in more than the system. 0.2.0 paid 0.6 ms for a handshake, and more while cold; BoringSSL is charged 0.36 ms, of which
0.06 can be cold. The later runs also start on a cluster that is 25 s older, and in them a leader's proposals cannot cross a cut.
That wait hid a weakness, and has been removed: no host is called starved in its first 30 s, and without the wait seed 16 was not calm in time. At 0dd38a80 it is calm after 49 s,
but that rule is unchanged, so other seeds may fail as it did.

0.2.0 collapses as it did on real hosts: nearly every failing run refuses work as "short of processor time", and in the worst all cores are
full while nothing is served. Its other failures are a starved host that is never relieved, and regions that stay uneven after restarts.

## What it found after the door was in

| Found | Cure |
|---|---|
| After a blackout all nodes were late at once. The first to answer counted as a survivor, and got all 77 regions. | Only a lease from before the blackout shows a survivor |
| The leader died while a node's loop was a second behind. Its pulse kept telling the dead leader, and it was failed over. | The pulse tells every coordinator once probes have stopped |
| A starved host was missed, since the other hosts also wait at peak | Waits are weighed by the share of the cores left unused |
| A leader on the starved host took a minute to count 3 s, since its clock leaves out its own pauses | That verdict uses plain time |
| A wide query is always running somewhere, so two hosts that failed in turn got it refused | A whole host's failure convicts nobody |

## Tried, and not kept

| Change | Failures before and after |
|---|---|
| A node takes a quarter of a usual load at a time | Rolling restarts: 7 and 5 of 30, with other changes, and regions piled up more |
| A gateway accepts 16, or 4, connections a turn, and not all | Blackouts: 1 of 18, against 5 and 5 |
| The balancer ignores rates for 30 s after most hosts were saturated | Blackouts, restarts and cold starts: 12 and 10 of 45, with other changes |
| The balancer gives nothing to a host that is over 60% busy | The same faults: 14 and 10 of 60. It could then never relieve a hot node at peak. |

## What was still open

[A later entry](no-cure-without-harm.md) takes these up. 61 of the 66 failures are on hosts with one core of their own, where one full host is enough to end the calm. The traces that were read show three causes.

- **Regions pile up** on the last host of a quick rolling restart, and [return slowly](cures-that-add-no-load.md). The one needless
  failover (seed 1200) is of a node that had been given 53 of the 77, and stopped answering.
- **The balancer overshoots.** On a few seconds of rates it moves a fifth of a node's regions to a host that then stays full. A move's flush can
  wait 50 s on a saturated host, so the move lands long after its reason has gone. Cold starts fail more often than in 0.2.0, and all four that were read had such moves.
- **A cold gateway's loop falls over 5 s behind** after a blackout. Clients then time out before the door can refuse them, and each comes back on a new
  connection. Nothing is served for 20 s or more, while handshakes, flushes of just-opened regions and pings take up to half of the cores.
