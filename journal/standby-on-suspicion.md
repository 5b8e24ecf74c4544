# Rebuilding regions before the verdict

Standing [heirs](heirs.md) replaced this in 43235e2.

## Problem

A stalled host was blind for 3.6 to 7 s, against a limit of 5, although the verdict always came after 2 s. We logged each
region's opening and each slow scan. All figures are single faults of `tallow bench fleet --scale 0.4 --changes-at-fault 40` on 16 cores,
with 32 storage nodes on four hosts, so a host is a quarter of the cluster.

| After the verdict on a stalled host, 513 regions | Time |
|---|---|
| Revoking all eight leases, fencing and assigning | 0.2 s |
| Reading and replaying logs | Median 0.5 s, slowest 1.1 s |
| The first scans, which wait for pages from the disks | Another 0.5 s |

The same work takes 0.15 s for one node. For a host it queues for the processors and for the three remaining disk nodes, while
for the 2 s before the verdict the cluster has nothing extra to do.

## Options

| Option | Result |
|---|---|
| Lazy loading alone (c1d9ff4 and before) | Host 3.6, 4.0 and 5.3 s; node 2.35, 2.6 and 3.7 s |
| A permanent standby for each region, following the log | Not built. It doubles memory and the cost of applying writes, and memory was already over its limit. |
| Taking writes while the log replays | Not built. Blind time ends only when queries are answered too, so it would not move the figure. |
| A standby from 0.6 s of silence on (acea3c1) | Host 2.65 s, node 2.01 s. Every region was ready at the verdict, and opened within 13 ms. **Chosen.** |

The leader picks heirs, asks a disk how long the suspect's log is, and sends each heir the spec that it would get if the log
ended there. Nothing is committed and nothing is fenced. The heir uses its standby only if the real spec names the same epoch and manifest, and
logs that begin alike and are at least as long; it replays the difference. An entry's number fixes its bytes, so this needs no new safety rule.

A false alarm wastes one host's replay. Overload causes false alarms, so after one the leader calls no standbys for 20 s.
Lazy loading remains the path for a killed process, where there is no wait to use.

## Three smaller causes, found on the way

- **Loading whole hours competed with the first queries.** They need one column in ten. Starting that load 3 s later took a
  killed host from 3.5 s (847 regions) to 1.7 s (615 regions); the sizes differ, so that is only an indication.
- **A host's failovers all chose the same survivors.** Each capped its own share for a node, but the next one saw the same emptiest
  nodes. Regions that a node is still replaying now count against its share.
- **The emptiest node is often one that has just restarted,** and has run none of the code. Two slow single-node faults (1.6 s killed, 3.7 s stalled) came
  seconds after such a restart. Empty nodes are now left to the balancer. That this was the cause is inferred, not shown.

## Wrong guesses

- A processor profile of the fault showed replay at under 2% of the storage nodes' time, and the optimizing compiler at 27%. That
  nearly stopped this work. Replay is cheap, but it is a chain of round trips on a saturated machine, and it is what sets the compiler off.
- Steps of about a second in the timeline looked like the gateway's pause after a busy reply. Logging showed only a handful of those.

## What is still missed

A killed host has no wait to use. At full size it was blind for 1.35 to 3.05 s in 20 faults, and once for 3.73 s, against a limit of 3 s. In a logged
fault of 755 regions, all had opened 1.1 s after the verdict and the first scans took until 1.4 s. The 40 waiting schema changes then committed, and made the
gateways run their queries again, until 1.9 s. Besides the three changes above, we moved the scan gate behind the version check, and left unchanged schemas out of that check's
reply; the second was not measured alone. Not tried: a shorter log tail, reading one log entry once for all its regions, and keeping a scan's finished parts across a change that does not touch its columns.

## Then detection

With standbys, a stalled node was back 0.2 s after its verdict, so the wait itself was nine tenths of the blind time. It went from 2 s to 1.6 s: a
pause of a second must be forgiven, a probe is held for 250 ms, and that leaves 350 ms to catch up. Holding probes for only 100 ms would have gained
0.15 s more, at 2.5 times the probes, and was not built. The nodes of one host were given up over a quarter of a second, as their probes fell due; they now go together.
