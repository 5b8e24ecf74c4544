# The order of a recovery

**Problem.** On 16 cores a blackout was blind for 50 s, and hosts that restart in turn for up to 58 s. [The cores are full all along](where-a-recovery-spends-its-time.md), and half of their time warms JVMs up.
That work [shrank by a sixth](less-work-in-a-cold-node.md), which alone changed nothing that we could measure. This entry is about who is served first while the rest is done.

**Changed since.** B [starved small queries](bugs/slow-scans-starved-small-queries.md) and was removed, and D now [goes by the time that tenants have used](bugs/dear-plans-starved-another-tenant.md). The figures below are from before both changes.

## The rig

One cluster carried the reference load through all these runs, with over an hour stored. The nodes had 16 cores of a 32-core Intel virtual machine, and the generator 5. The other 11 ran builds and tests.
A changed generator took its faults from a file, and the nodes read each option from another. Commit 00624d4ed has those options, the traces, and all that was not kept.

**Each row is one run,** 40 to 80 s after the last fault had ended. The machine's host took up to a quarter of the cores, and equal settings differed by 3 s or more. So only large differences count here.
No answer was wrong. In the two worst runs, 13 requests were unanswered after 120 s. Two nodes were failed over without being struck, when the machine's disk had run full.

## Blackouts

| Seconds | Stolen, core-s | 90% of regions open | Half of the tenants | Blind |
|---|---|---|---|---|
| Before, twice | 5, 7 | 26.8, 27.3 | 35.5, 35.6 | 49.8, 49.6 |
| **A.** Gateways wait for the openings | 4 | 17.2 | 32.7 | 51.5 |
| A and **B.** Few narrow scans at once | 19 | 15.8 | 28.9 | 45.2 |
| A, B and no rests for large scans, twice | 2, 2 | 17.7, 16.8 | 27.7, 28.0 | 38.8, 41.5 |
| A and **C.** More turns for a large tenant | 16 | 15.8 | 38.2 | 46.9 |
| A and **D.** A queue before the plan | 68 | 18.4 | 32.4 | 49.7 |
| A, B, D and no rests | 19 | 16.7 | 28.3 | 42.5 |
| A to D and no rests, with 24 places in that queue | 16 | 17.4 | 33.3 | 42.0 |
| A to D and no rests, with **E.** Plans ranked apart | 22 | 16.7 | 26.9 | 33.3 |
| **A to E, as kept** | 2 | 15.6 | 27.4 | 30.7 |

From the second row on, the builds also had some or all of the cheaper starts. **No change helps much alone.** Each removes one place where the last tenant waits, and it then waits in the next.

- **A.** Gateways opened their ports as soon as regions had owners. Clients' backlogs then took the cores from the openings, and every query of a whole tenant ran in vain until its last region opened.
  They now wait while over a fifth of the owners say that they are opening on full cores, for up to 25 s in these runs and [10 s since](bugs/a-stuck-region-kept-gateways-closed.md). Once they opened at 9 s all the same, because the coordinators were too busy to answer within a second. A call that times out no longer counts as a coordinator that is down.
- **B.** A cold storage node began every scan that arrived, and finished few before their clients left. It now begins one more scan by the first tag than it has cores, while it waits three times as long as it runs. The rig had twice as long.
- **C.** The largest tenants always came last, 11 to 19 s after the median. The door gives a long line more places, but the gateway's loop shared its time equally. Alone, this only makes all tenants equally late.
- **D.** We had expected queries of whole tenants to fail on the storage nodes. A trace showed that nine in ten of those that got there were answered, within about a second. The others never left the gateway: its loop got a fifth of a core, and they waited for it until their clients gave up, without even a 503.
  Serving the newest first makes each try a lottery, and a tenant needs seven wins. Statements now wait in a queue that refuses them in time, and those whose shape has spanned many regions go first and in order.
- **E.** With D alone, hundreds still timed out. Plans shared a rank with the short turns that read new requests, so old requests never reached the queue.

### Not kept

| Each with A | Blind, s | Why |
|---|---|---|
| A door of 16 queries and 48 writes, whose places last up to 2.5 s | 66.3 | Cores fell idle, and the largest tenant lost the lottery more often |
| 16 places for wide queries, in order | 113, with a quarter of the cores stolen | The probes name a turbine, so they never were in that lane |
| With B, gateways' loops eight steps less nice | 49.0 | Everything then reached the storage nodes at once, and 300 threads waited for a core. The starved loop had been the only limit. |
| With B, compilers and collectors six steps less nice | 39.1 | No different from the same without |
| A drill of `EXPLAIN`s while the gateway waits | | Only seven ran before the ports opened. We did not find out why. |
| No rests for large scans | | The last two rows above show no loss without it |

## Restarts

| Blind at each kill, s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before, under a profiler | 3.5 | 3.1 | 4.8 | 8.7 | 58 | 49 | 34 | 25 |
| Cheaper starts | 4.8 | 5.4 | 6.4 | 9.2 | 53 | 41 | 32 | 20 |
| B, less nice compilers, and the emptiest nodes take more | 3.7 | 8.4 | 35 | 23 | 50 | 50 | 40 | 26 |
| B to D | 5.1 | 6.7 | 10.7 | 10.0 | 11.1 | 9.2 | 10.4 | 11.5 |
| B to E, with [short tails](shorter-tails.md) | 3.5 | 4.3 | 8.5 | 7.9 | 10.7 | 10.7 | 28 | 17 |
| **B to E, and F. Few regions for a node that has just started** | 2.1 | 2.2 | 2.1 | 3.6 | 4.6 | 8.2 | 6.5 | 5.8 |

The long times were the largest tenants' again: their regions were open after 8 to 12 s, and their queries lost until the overload was over.

**The last row flatters F.** The disk ran full just before it, so every region had flushed, and little was due during the run.
F came from the fourth row, where the last openings were nearly always on the host that had restarted one turn before. Those took 6 to 11 s, against about 5 elsewhere. One such node got 67 regions, since a region without an heir went straight home.

### The pile

Regions still pile up, from 800 on the first host to 1,850 on the last. We tried to let a restarted host take its share at the next failover, which costs no move at all: heirs stopped at 1.5 times the average, and the emptiest nodes took the rest.
That held the pile at 1,200, and is the third row above. It is worse from the second kill on, since a cold node opens a region several times more slowly than an heir that has it open. A stricter form was worse still, but its run also had the less nice gateways, and was disturbed by a build.
**So on these cores the pile is the cheaper of the two,** and we found no third way.

## What it costs

- Clients get no connection for about 5 s longer after a blackout on full cores. Few of their requests were answered in that time.
- Queries of single farms yield to those of whole tenants while a gateway is behind.
- A tenant with much waiting work can get half of a node's loop and workers, where it had an equal share. A greedy tenant's effect on the others was not timed again.
