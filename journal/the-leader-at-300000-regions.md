# The leader at 300,000 regions

**Problem.** With stand-ins for 1,000 hosts, the leader's loop was 95% busy at 300,000 regions. The loss of a tenth of the hosts took 28 s, and of the leader's host 22 s.
A prototype's run had 8,907 unfinished procedures five minutes after the leader was killed.

**Method.** `tallow bench coordinator --storage-per-host 3`, with `--regions 300000 --table-regions 256` for the large runs. It had twelve cores of a machine whose other
twenty were overloaded, so the same code varied widely. Each column is one run. All but the second ran under a sampling profiler.

| | 300,000, before | 300,000, after | 75,000, after |
|---|---|---|---|
| The loop is busy | 95% | 91% | 82% |
| Schema change, p99 | 1,857 ms | 1,686 ms | 411 ms |
| A tenth of the hosts is lost | 27.8 s | 10.7 s | 2.5 s |
| The leader's host is lost | 22.3 s | 6.4 s | 4.4 s |
| The leader is killed, until one change is done | The run ended with a full catalog | 164 s | 1.6 s, and no backlog after 2.8 s |
| All coordinators restart | | Not reached | 10.7 s |

The first column had the earlier stand-ins, which made detection slower, so part of the gain in its failovers is theirs. **The targets for the loop are missed.**

## What each change gained

These are samples of the loop in 30 s without faults, of 4,453 before. About 6,000 would be a full loop.

| Work | Change | Before | After |
|---|---|---|---|
| The balancer listed all regions of every heavy node, mostly in vain | A round considers 8,192 regions (`RoundRobin`) | 766 | Under 65 |
| Each listed id was looked up again | Indexes hold the values, in sorted arrays (`IdMap`) | 679 | 165 |
| Every disk node was sent all its placements every 20 s | It names the versions that it knows (`RegionDuties`) | 454 | 110 |
| The survey of load | 50,000 regions a period | 362 | Under 65 for each of its two parts |
| A cell's logs were recounted for each disk node | They are counted as they change | 378, at 75,000 | Under 57 |

The first two rows overlap. These changes bound the work under a backlog, and were not timed singly:

- The ledger indexes a tenant's last drop, for which each schema request had searched all results.
- The timer woke every waiting step four times a second. It now wakes the cluster's own work, and 64 other topics in turn.
- An entry is full by the regions that it affects. One small change orders a whole table, so 2,000 of them could put half a million orders before a failover.
- A failover's steps run before moves, and no longer look at every lease and disk node.
- A follower builds its spare state off the loop.
- Witnesses are asked about an eighth of all nodes at once. With 256, the last 42 of 300 lost nodes waited 17 s more.

## Wrong guesses

- **That removing the largest items would free the loop.** They made up about 40% of the samples, and the loop stayed almost as busy. The profile is now flat. Of 2,098 samples at 75,000,
  probes and reviews take 458, procedures' steps 305, applying entries and sending orders 277, and duties 193. Entries shrink when there is time, which may use up some of the gain.
- **That failover first is enough.** Moves also run before tenants' steps. The 164 s above passed while the balancer moved 100 regions a second, and ended when it stopped.
  The budget for moves now falls to 32 while tenants' steps queue. That was not the cure. In one more run the first change took 121 s, and the backlog 156 s, with the loop 87% busy before any fault.
  Too little time is left over to work a backlog off.
- **That the stand-ins were innocent.** Hundreds share a loop, and each reported that loop's load as its own, which makes the leader patient with silent nodes.

## Left to try

One probe for each host. Orders and confirmations for each table and owner, in place of each region. Metrics, listings and the catalog's feed from followers.
