# Deputies watch their cells

## The problem

The leader kept one probe outstanding to every node. A prototype's census of 1,000 stand-in hosts without TLS counted 5,000 probes a second and 11 Mbit/s, of 24,000 packets and 49 Mbit/s in calm.
When the leader's link filled, the late answers drew observers' calls, which filled it further.

## Options

| Option | Outcome |
|---|---|
| One report for each host | Rejected on paper: still 12,000 packets a second. |
| Followers probe for the leader | Rejected on paper: Raft shares their links. |
| Deputies judge, and report verdicts | Rejected on paper. A deputy that is cut off or paused would condemn its cell. |
| Deputies pass on every answer | Rejected on paper: about 8 Mbit/s at 3,000 hosts. |
| A prototype: deputies report exceptions, and also probe gateways | Calm fell to 9,000 packets a second and 31 Mbit/s. With a deputy forced on, 6 of 133 tests of slow and cut hosts failed. |
| **Deputies report exceptions and lateness, and any doubt has the leader probe the node itself** | Chosen. A doubtful node is judged by the same code and evidence as in a small cluster. |

A node's cell does not follow its host, so a host's nodes may have three deputies. They therefore do not take turns, and a late node has the leader ask all nodes of its host.
Gateways stay with the leader, since their advice is their own and their health check depends on it. The benchmark has 200, which would make 800 calls a second, so beyond 50 they are asked less often.

`-Dtallow.deputies=true` gives a single cell a deputy. It gains nothing, adds a hop, and is meant for tests.

## Figures

`tallow bench coordinator --tls --storage-per-host 2 --fields 100`, with 1,000 stand-in hosts on nine cores, in single runs. The leader's packets a second and Mbit/s:

| Build | Calm | 3,750 changes a minute |
|---|---|---|
| Watch and fewer keep-alives, with gateways asked four times a second | 13,500; 41 | 34,400; 106 |
| With gathering, feeding and spreading too, and gateways asked once a second | 3,400; 14 | 6,200; 27 |
| With less sent for unchanged duties too | 2,900; 11 | 6,000; 22 |

In the first row a silent host's regions were reassigned in 0.71 s, a tenth of the hosts' in 1.66 s, and the leader's host's in 1.64 s. Watching was not measured alone.

In the simulator a paused storage node is given up after 0.72 s if its deputy is killed at that moment, and after 0.96 to 1.02 s if the deputy is paused or cut off.

## Wrong guesses

- **A late report as lateness of all its hosts.** It is meant to show that the leader's link is full. But in a small cluster one cell is most hosts, so one deputy's detour put off verdicts by 0.4 to 0.6 s. It now counts only when many deputies are late.
- **Waiting longer for a report while many hosts are late.** The missing report made those hosts late, so the wait fed itself. A silent deputy's own host was given up after 1.2 s.
- **That a deputy's word shows the leader's reach.** Cut from all storage nodes with no relay, the leader gave up on those that it had orders for, and gave their regions to one that the deputy vouched for.
  When the leader misses a node that the deputy hears, it now takes back the cell, up to 128 nodes.
- **That nodes would report a leader's cuts.** Few of them call it any more. It learned of its own cuts only from its probe of itself, once a second, so it now asks itself every 100 ms.

## Planted faults

| Fault | Caught by |
|---|---|
| The deputy reports its own wall clock as each member's | `DEPUTIES_ONLY_PASS_ON` in 2 of the first 4 seeds with a deputy, and `DeputiesTest`, in which live rows vanish |
| The deputy keeps its first roster, and so passes on old leases under a new index | The same invariant, in 4 of 4 |
