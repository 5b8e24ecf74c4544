# One door

**Problem.** 0.2.0 [never became calm](making-the-collapse-a-test.md) after a blackout or a quick rolling restart at peak load. Every node shed work that had waited
too long in its own queue. A request crosses several queues, so under overload most failed after most of their work, and came back as retries on new connections.

**Decision.** A gateway admits a request once, and nothing behind it refuses for lack of processor time. [docs/reference/overload.md](../docs/reference/overload.md) has the rules.

| Option | Outcome |
|---|---|
| Tune the shedding in each queue | Not built. Any rule that refuses half-way wastes the first half. |
| A fixed limit at the gateway | Not built. The right number differs with the cluster's size, and between cold and warm code. |
| Nodes grant credit to gateways | Not built. A fixed credit for each gateway and node needs no message, but a node's worst case grows with the number of gateways. |
| **A limit that follows the delay of live requests, with separate lanes for backlogs and wide queries** | Chosen |

## Figures

Nine hosts of four cores, with TLS, at 1.5 million samples/s, which keeps them 40 to 50% busy. All lose power at once. Each row is one run, and adds to the row above.
The changes came in groups, so the table does not tell each one's share.

| Build | Caught up after | Calm after |
|---|---|---|
| The door alone (3b15ae5a) | 78 s | 87 s |
| [BoringSSL](cold-hosts.md), backlogs that cannot starve, and [cures that add no load](cures-that-add-no-load.md) | about 57 s | not recorded |
| A floor of four for the wide lane, and large scans that give way on the node | 48 s | 63 s |
| Scans give way less, and [the compiler does less](cold-hosts.md) | 24 s | 49 s |
| The same, on a new cluster with a longer history, twice | 51 s and 41 s | 61 s and 47 s |
| A scan is set up in its turn, and freed memory wakes only waiters that may fit (0243e55a) | about 36 s | about 52 s |

The spread between equal builds is as large as the last steps' gains. The target of calm in 30 s is **missed**, but every run on those hosts recovered.
In the simulator, blackouts that break the limit went [from 17 of 20 to 17 of 100](simulating-peak-load.md).

**It costs throughput on a full core.** `tallow check overload` puts every node on one core. Side by side, 0.2.0 held 0.76 million samples/s there and failed the check, and 791a3f37 held 0.30 million
and passed. The cause was not traced. The backlog lane is the suspect, since it rests whenever live requests are late, and on one core they always are.

**It did not get smaller.** The queues, windows, door and credit are 8 classes, 1,192 lines and 27 constants, where 0.2.0's queues and windows were 5, 599 and 12.
That count leaves out the shedding that was removed from their callers.

## Recovery needs its own door

With the reference load's 80 storage nodes on 16 cores, a blackout still collapsed, and the door was not at fault. Thread dumps showed the disk nodes reading logs, with up to four cores,
long after the start. Every region replayed at once, so reads queued on the disks. Each was then hedged to all three copies, timed out, and was repeated from the region's first page,
while the disks still served the abandoned ones. Nine large hosts and the simulator have too few readers for each disk to show this.

A node now has four log reads under way, and the rest wait at the reader, where their time has not begun. Other limits were not tried. The price is that four reads of logs whose disks
are all silent hold up that node's other replays for 3 s at a time.

| `--stored 180 --calm-under 250`, with other work on the machine | Regions that warned of failed reads | Outcome |
|---|---|---|
| Before (8a45707b) | over 1,000 | All collectors still behind after 88 s, when a disk node ran out of direct memory |
| After (791a3f37) | 0 | Blind for 50 s, caught up after 59 s, calm after 68 s |
| After, with another seed and much more outside work | 0 | Blind for 99 s. From 90 s on, 200 to 400 collectors stayed behind while the nodes used 10 to 13 of their 16 cores. Not calm in 150 s. |

With two minutes stored, [two earlier runs](figures-of-the-third-release.md#a-blackout) had come back without the limit, after 86 and 96 s. So it ends one collapse, and its gain in time is not established.

The first 20 s go to starting 99 JVMs and their drills. The live lane then stayed at its floor, and the last collectors caught up slowly or not at all. [Three more changes](recovering-on-full-cores.md) ended that. A disk node still does not drop a read whose
caller has gone, or bound the replies that it has yet to send.

## Wrong guesses

- **"The quickest recent request shows the delay without queues."** That baseline crept up with the door's own queue, and the door stayed open. It now rises only while the door is at its narrowest.
- **"Bulk lanes can start as TCP does."** They overshot, and live requests paid. Beside live traffic they now widen by one place a second.
- **"Backlogs can wait for a quiet moment."** After an outage every collector's writes are backlogs. The lane's floor was below the live rate, so collectors never caught up.
  The lane now widens for each tenant that has waited a second.
- **"Pacing wide queries at the door protects the hosts."** It held them back while most cores were idle, since the door sees delay and not cores. The node knows whether its threads
  wait for a core, so the scan gives way there. Resting for 16 times that wait was too much, and 4 times was kept at first.
  That was [wrong too](recovering-on-full-cores.md#one-tenants-heavy-queries).
- **"A query that asks many regions is wide."** A lookup of one turbine asks all of them. It waited behind fleet totals, and a killed host was blind for 1.26, 0.98 and 3.12 s,
  against 1.08, 0.65 and 0.64 s once it counted as small (one run each, at a quarter of the load, on a busy machine). The price is that a heavy query with a loose filter on a tag uses the live lane.
- **"A slow request means load."** Requests that waited for a failover narrowed the door just when it should have been open. They no longer count.

Not built: one call for several writes to one node, and one run for equal queries.
