# A leader that works by tables and hosts

**Problem.** After [the last round](a-leader-that-does-what-changed.md), the leader's loop was about half busy under stand-ins for 1,000 hosts. A schema change still cost it work for each region, and probes for each node.
The leader also changed without a fault, and a restart of all coordinators took up to 24 s.

**Method.** `tallow bench coordinator --storage-per-host 3 --seconds 30`, with `--regions 300000 --table-regions 256` for the large runs, under a sampling profiler.
It had twelve cores of a machine whose other twenty were overloaded, with a load average of 40 to 140. Each column is one run. [docs/reference/scaling.md](../docs/reference/scaling.md) has the present figures.

| | Start, 300,000 | A, 300,000 | B, 75,000 |
|---|---|---|---|
| The loop is busy | 73%, by the profile | 63% | 48% |
| Schema change, p99 | 647 ms | 330 ms | 94 ms |
| A tenth of the hosts is lost | 6.5 s | 5.9 s | 2.0 s |
| The leader's host is lost | 2.4 s | 1.2 s | 1.3 s |
| All coordinators restart | 22 s | 16 s | 11 s |
| A blackout, until every region is open | Not in the benchmark | Four leaders in 50 s, and no end | 29 s |
| Changes of leader without a fault | 2 | 1 | 0 |

Start is `6f7b70dd`. A is about `67869721`, and B about `2cd63a89`. B also compiled methods ten times sooner, which showed no gain and was not kept.

Four later runs had no profiler, and had the start-up cache, which the earlier ones lacked. The first was on `2cd63a89`, the second on about `7c48dabc`, and the others on `0d25245d`. The manual gives the last two.

| | 75,000 | 300,000 | 75,000 | 300,000 |
|---|---|---|---|---|
| Cores; the machine's other work | 12; very heavy | 12; heavy | 16; light | 16; light |
| The loop is busy | 52% | 60% | 41% | 53% |
| Schema change, p99 | 96 ms | 155 ms | 83 ms | 95 ms |
| A tenth of the hosts is lost | 2.5 s | 5.5 s | 1.8 s | 3.5 s |
| The leader's host is lost | 1.1 s | 2.3 s | 1.2 s | 1.2 s |
| The leader is killed, until the backlog is gone | 0.9 s | 10 s | 0.6 s | 0.9 s |
| All coordinators restart | 11 s | 12 s | 6.0 s | 8.7 s |
| A blackout; false failovers after it | 17 s; 0 | 25 s; 0 | 15 s; 12 | 20 s; 0 |

The start was never run beside light work. **So no gain for the loop as a whole has been shown** over the last round's 53% and 57%. Whether the harder benchmark or the small pages hide one is not known.

**The benchmark became harder from A on.** Each stand-in has its own connections, where a host's nodes had shared them. Stand-ins register again when probes stop. All 200 gateways fetch the catalog at once, where ten had.
After B, their flushes are spread out and marked as unhurried, as real nodes' are: that means more packets and fewer Raft entries. It also kills the three coordinators together, and no longer one after another, which shortens the timed restart.

## What each change gained

These are milliseconds of the leader's loop for each second without faults, from Start to A. The changes were not run singly, so each row is the profile's share of the work that it changed.
A ran without huge pages, which makes all of its work dearer.

| Work | Change | Before | After |
|---|---|---|---|
| Marking regions, in both copies of the state; making orders; taking confirmations | `TableRounds`: one short call for each owner, and one logged change | About 160 | About 50 |
| Probes | A host's nodes answer in turn (`ProbeHolds`): about 5,000 probes a second in place of 17,000 | 49 | 44, of which 9 went to waking socket threads that had become too idle to wake themselves. B fixed that. |
| Reviews of health | One pass, medians only on demand, and fewer reviews while nobody is late | 52 | 33; 21 in B, with `DueAnswers` |
| Disk nodes' duties | Each disk's list of regions is kept up, and not rebuilt (`PlacedRegions`) | 58 | 26 |
| The budget for moves, and the search for unfit heirs | Only leases that are asked about, or in trouble | 19 | Under 8 |
| Planning an ALTER of 1,000 columns | Unchanged columns are not read | 52 | 60. No gain: other passes over the columns were left. |

| Work | Change | Before | After |
|---|---|---|---|
| Choosing owners when a tenth of the hosts is lost | `OwnerChooser` counts a lease's regions before it looks at its health | 700 ms | About 260 ms |
| Decoding a snapshot, on the loop | Tables and regions are encoded as messages are, in parts (`PackedCatalog`) | 1.8 to 2.4 s | 0.6 to 0.8 s, mostly Jackson's start |
| Building the regions' indexes, on the loop | Side by side | 1.0 to 2.0 s at 300,000 | 0.3 s at 75,000. No gain is shown yet. |

Not timed at all: the compressed feed and its referrals to followers, the bound on an entry of failovers, the reuse of a block's draft, and the last cuts to surveys and trims.

**A round is one try.** An earlier entry rejected orders for whole tables as a second form of S2 and S7. They are not one if they name only regions whose own orders are confirmed, since the owner can then complete them to whole specs.
Any region that misses the round gets orders of its own, so retries, deadlines and stalled openings stay in the `Reconciler`.

**Probes in turn, and not one session for each host.** A session needs one process to speak for the others, and a way round it when that one stalls. Turns need neither, and each node's kill still breaks a call at once.
With 510 hosts on paper, a silent host lost its leases within 0.70 s, and a lone silent node that a caller had reported within 0.95 s.

## Why the leader changed without a fault

The long collections were not work. One of them took 0.97 s, with 0.15 s in the process and 4.4 s in the kernel. On this virtual machine the first touch of a huge page can stall: 256 MB took 0.06 to 1.8 s, and one page 414 ms.
Small pages took 0.3 to 0.5 s in all, and none over 21 ms. A heap that had been trimmed paid again when it grew. One run had 15 leaders in two minutes.

| Coordinators' heap | Result |
|---|---|
| G1's defaults, huge pages, trimmed | Pauses of 0.4 to 1.0 s |
| A young generation of 256 MB, huge pages, not trimmed | Pauses of up to 0.38 s, and four changes of leader |
| The same with small pages. Chosen. | At most 0.13 s. The one change was a hand-over: see below. |

Small pages make each miss of the cache dearer, and the loop's time is mostly such misses. That price was not measured.

## The blackout

The new phase collapsed at its first run, for three reasons:

1. The leader, full of 2,700 failovers, answered late. It was found slow, and handed over. It now stays if its own loop has just been running four fifths of the time.
2. Each new leader listed all opening regions once for each unfinished failover. That took 7 s, which cost it its place too.
3. By the code, each node asks the starting coordinators about twelve times a second. After 2 s without a leader, nodes now rest between rounds, until a probe comes.

Reading had found a fourth before the run: each node's return woke every waiting failover, and each of those searched all leases.

## Not built

| Option | Why not |
|---|---|
| A gateway holds only the databases that it uses | Any gateway must serve any tenant while the coordinators are away, and clients change gateways just when a host fails. A gateway that first had to fetch a database could do neither. The feed is compressed in its place. |
| Followers serve the long polls | They learn of a commit after the leader, so routes would come later. They serve only whole catalogs. |
| Cheaper TLS handshakes | Both ends together took 10 ms for each of the first hundred, and 4 to 5 ms later, on one core with the quick compiler. Checking the certificate was 15% of that. The 964 connections of a real host thus explain about 4 s of its blackout of 104 s. |
| Health on a thread of its own | Probes, reviews and advice are about a sixth of the loop. Placement reads their verdicts at every step, so they would have to be copied across. It is the largest item left. |

## Wrong guesses

- **That fewer operations would free the loop in proportion.** On the crowded machine, one read of a node's last reply took 1 µs. What is done less often is also colder when it is done.
- **That a failover should never wait for an entry.** The first wave of a tenth of the hosts kept the loop from probes, and the verdicts on the rest came 3 s later. The likely cause is that the leader takes its own pause as a reason for patience.
