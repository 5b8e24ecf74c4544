# Health stays on the leader's loop

**Problem.** Under stand-ins for 1,000 hosts, the leader's loop was 41% busy at 75,000 regions and 53% at 300,000. The targets are 30% and 40%.
[The last entry](the-leader-by-tables-and-hosts.md) proposed a thread of its own for health.

**Method.** We profiled the steady phase of `tallow bench coordinator --storage-per-host 3 --seconds 30 --tls` on 14 cores, beside a load average of about 60. The loop was 43% busy.

| Work | ms a second | Change |
|---|---|---|
| Schema changes, from the request to the last confirmation | About 190 | Orders keep their owners' destinations. Later, a block is weighed by its encoding as a message. |
| Reviews of health | 43 | See below |
| Probes | About 45 | Each keeps its destination, and makes no future |
| The tick that looks after 4,200 peers | 30 | Peers are in an array, and each remembers when its first call is due. Only those in trouble are compared. |
| Disk nodes' duties | 29 | Later, what is known of a log outlasts other logs' rolls |

**Reviews.** The rule was to review all nodes every 0.35 s, but every 50 ms while any answer was 75 ms late. Among 4,200 nodes on a busy machine, one usually is.
A quick verdict of death needs an observer that has missed the node. So a late node now only gets observers, and the first miss brings the full reviews on. The price is that suspicion can show up to 0.45 s later.

## Results

Each figure is one run without TLS. The changes were not timed singly.

| | `0d25245d` | `490d4fda` |
|---|---|---|
| The machine | 16 cores of 32, beside light work | 32 quiet cores |
| The loop is busy, at 75,000 regions; at 300,000 | 41%; 53% | 30.7%; 37.3% |
| A tenth of the hosts is lost | 1.8 s; 3.5 s | 1.8 s; 2.3 s |
| All coordinators restart | 6.0 s; 8.7 s | 5.7 s; 5.1 s |
| One host is lost | 0.66 s; 0.66 s | 0.81 s; 0.76 s |

**The machines differ, so part of the gain may be the machine's.** The old code was not run on the quiet one. Nothing in `490d4fda` was aimed at the restart, yet that became quicker too.

The changes marked "later" above, and reviews every 0.45 s, were expected to save two more points. With them, `8b6f3851` was **30.3%** busy at 75,000 regions on a quiet machine, so they showed no clear gain, and the target is still missed.

## Tried and not kept

These are pairs of runs side by side on six full cores, with 100 hosts and the same 3,750 changes a minute.

| Coordinators' flags | The loop is busy | Why not |
|---|---|---|
| As they are | 25.5% |
| Compile ten times sooner | 22.2% | It only shortens the warm-up, and compiling competes with a recovery for cores |
| Huge pages | 22.4% | Their first touch has cost leaders their place |
| Only the quick compiler | 33.1% | Slower |

A tenth of the hosts thus costs the loop most of what all of them do. What is left is mainly schema changes, at about 3 ms each for a table of 1,000 fields with 64 owners.

**Health on its own thread** was not built. All of health was about 12 of the 43 points, and much of that was work that need not be done at all.
Placement reads verdicts at every step, so a second thread would have to copy them across, and a failover would act on old ones.
