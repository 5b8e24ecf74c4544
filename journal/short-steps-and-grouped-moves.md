# Calm that lasts, moves in groups, and a rack's heirs

All figures are from the simulator unless they say otherwise. Hard seeds are those of `PeakTest` whose hosts have their own cores, 76 to 85% busy.

## Why calm did not last

**Problem.** Blackouts caught up after about 40 s, and then lost their calm every 6 to 10 s. Whether a seed found 15 calm seconds in a row was chance, so unrelated changes turned the test.
Counting failures had told us nothing: 1, 3, 5 and 0 of 48 for four variants. So we counted the **relapses**, the share of seconds after the first calm one that were not calm, and added up each second's processor time by kind of work.

Each relapse was one host at 100% for a second, busy with background work. The budget rested *after* a step, but a step was a whole flush, eight openings of heirs, or 512 KB of an heir's log on the loop.
In cold code each takes 0.3 s or more, at an even share of the core. The writes on the clock's tick then miss their 0.4 s. Making kinds of work free showed that all of them count:

| 12 hard blackouts | Relapses | Failed |
|---|---|---|
| As it was | 23% | 2 |
| Heirs open for free | 29% | 1 |
| Flushes are free too | 15% | 0 |
| Heirs open and apply for free, and flushes cost | 3.7% | 1 |
| All three are free | 0% | 0 |
| **Short steps, at full cost** (24 seeds) | 0.3% | 0 |

A rewrite that nothing waits for now rests between its turns, for up to six times its work. An [earlier try](calming-down-on-busy-cores.md) was dropped because urgent flushes share those turns. So all of a node's rewrites run at full speed while any is awaited.
An heir fetches for eight regions at once as before, but opens one at a time, and applies its log in steps that are measured in time. The two changes were not measured apart. The price is that heirs fill later on full cores.

Our wrong guess was that the heir's *opening* was the cause. Its applying mattered more, and a flush in cold code was enough by itself.

## Moves

The pace of moves watched how long a region was closed. Open heirs made that short whatever the target's load, since the work moved into the warm-up. So a cold node was given ever more at once, its warm-ups timed out after 3 s, and regions were then closed for 1.5 to 2.7 s.
The pace now watches the warm-up too. `move_group` takes the regions that pass between two nodes in three Raft entries and their confirmations. On tight cores, eight groups may be under way, where eight regions could.

| Mean seconds until lasting calm; worst | Killed hosts | Rolling restarts |
|---|---|---|
| Short steps alone (13 and 20 runs) | 28; 41 | 47; 85 |
| Groups (10 each) | 27; 45 | 48; 87 |
| Groups, and a saturated owner waits for the pace too (the same 10) | 25; 32 | 45; 67 |

Those differences are within chance. The leader's saving was not measured.

**At full size, groups gained nothing.** In one run of restarts 12 s apart on 16 cores, blind time was 12.3 s, against 10.3 and 12.6 before. Only 3 to 26 regions went back between kills, against 18 to 166.
In that build a saturated owner waited for a cold target's pace, and returns waited for a takeover's openings. We undid both, and did not run it again.

The old owner becomes the heir, which restores the spread that the region had before its failover. **It still fills like any other.** Keeping its open store would need the engine to turn an owner's store back into an heir's, and would last only until the new owner's first flush, a sixth of the flush age later. That was not built.

## A rack's loss

On [60 real hosts](sixty-hosts-with-deputies.md) a silent rack was blind for 11.4 s. Its logs say:

| Seconds after the fault | |
|---|---|
| 0.5 to 1.0 | All leases are revoked, and all regions have new owners |
| 2.3 to 7.2 | Seven of the eight probed tenants are served, the small ones first |
| 11.4 | The eighth is. Its queries of the whole tenant were failing until 10.8 s. |

The logs do not name the region that the eighth waited for. That build's heirs kept no regions open. Two causes that remained were found by reading the code:

- Heirs were spread for the loss of a host, and a rack's hosts chose theirs independently. With that cluster's shape, the fullest survivor was heir to 41 of one rack's regions, where the even share is 14. Counting a rack's regions by the heir's host makes that 28. Four times the weight gave 29.
- A second after the failover, about a third of all regions began to get new heirs, which read from the same disks as the takeovers. They now wait until those have opened. That change was not measured by itself.

## Turns at the door

One tenant usually sends as much as twenty others together, and all have a backlog. In the first second it got 63 of 200 answers, with the share for long lines that the door already had.
Weights against the mean tenant, up to 8, gave 64: the mean includes the large tenant, and no weight is below 1. Weights against the median, up to 16, give 87, and are kept. A restarted gateway knows no weights, so they do nothing in a blackout. The nodes' own queues still give equal turns.

**Not kept:** a request keeps its place for up to 2 or 3.4 s while its gateway waits for cores, unless it waits for an owner. Eight hard blackouts were first calm after 44.9 and 45.1 s, against 44.5.
So a starved gateway still lets requests time out. In the one blackout that we profiled, opening and summarizing regions in cold code took 28 of the first 146 core-seconds, and no write was acknowledged for 18 s.
