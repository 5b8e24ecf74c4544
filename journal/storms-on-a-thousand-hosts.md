# Storms on a thousand hosts

**Problem.** With TLS, `tallow bench coordinator` had never got through its blackout. On 100 real hosts, healthy nodes were failed over.
A run on 1,000 real hosts can be paid for only once, so we looked for whatever grows when many slow nodes start together.

**Method.** We read the logs of the 100 hosts, and ran the stand-ins for 1,000 with TLS on far too few cores. One run had 14 cores beside a load average of 60 to 110.
The others had six cores to themselves, for three coordinators and all the stand-ins, under a profiler. A coordinator then gets about one core, much as if it were on a slow host.
For one run, the coordinators also counted their requests by type.

## What was found

| Symptom | Cause | Change |
|---|---|---|
| Leadership changed 11 times in 75 s, and 2,000 schema changes piled up | Each leader was found starved, since leading is what filled its cores. It handed over to a follower that looked healthy. Verdicts are not replicated, so no leader knew of the last. | A coordinator that gets the role straight back, and is soon slow again, stays for 10 minutes |
| 127 leases were revoked at the cold start of 100 real hosts. Two of the three later false failovers were of the same kind. | A node fell silent just after it took its lease, presumably while it loaded code on a full core | A new lease without regions is left alone for 30 s |
| Each follower refused as many as 8,700 requests a second | A request that the leader had held for 0.7 s went round the followers every 25 to 200 ms | After one round, it waits for as long as that leader's probes come. Without probes, the pause grows with the request's age. |
| After a blackout, the leader made 12 calls a second to each host on paper that had yet to start | Probes every 0.25 s, and each failover's fences every second. A node that listens but does not yet serve costs both ends a handshake for each. | Fences wait until their disks answer, and ended processes are probed every 3 s. It is now under one call. |
| Failovers finished at 50 a second, and took two thirds of the loop | The blackout counted as over once leases stopped coming. Each remaining failover then counted all empty leases, though its regions only went home. | No search is made unless a region needs one |
| Decoding orders took 13% of the storage nodes' loops in a blackout of the reference load | Each opening region's whole orders were repeated every second. For 75,000 regions that would fill the leader's loop. Stand-ins open at once, and so hid it. | Repeats leave out the schema, and get a fifth of the loop |
| The last nodes to be connected lost their leases | The leader's handshakes took longer than the 5 s that it waits for a node | Late first answers count as a common pause, and extend that wait |
| Disk nodes' duties took a fifth of the loop while logs rolled | Any roll discarded what was known of all logs | It is kept for each segment |
| A gateway with tokens fetched the catalog twice | It confirmed its catalog before it had one | Confirmations wait for the first catalog |

Four more changes come from reading, and no run has shown what they gain:

- A node with an empty folder made three new handshakes every 0.1 s until it learned the cluster's id. It now keeps one connection to each coordinator, and pauses for longer each time.
- The thread that reports a busy node opened its connection only when the core was already full. It now keeps one to each coordinator.
- A restarted coordinator spent half of its loop on handshakes, many of them only to refuse the caller. It now opens its port last.
- A gateway asked for each page of a large catalog at whichever coordinator it then favoured, and any but the first had to begin again. That may be why a follower spent 18 s on catalogs in the first blackout. Later pages now come from the same one.

## On six cores

`--storage-per-host 3 --tls --fields 30 --changes 300 --seconds 4`, without the start-up cache. Each column is one run.

| | `ea3effea` | About `bab08f64` | `aabdb6a7` |
|---|---|---|---|
| A blackout, until every region is open | 105 s | 66 s | 44 s |
| False failovers after it | 0 | 3 | 0 |
| All coordinators restart | 45 s | 39 s | 36 s |

The second run lacked the changes for late handshakes and duties, and part of that for followers. The changes were not timed singly.
In the third run, each coordinator handed over once while the hosts joined, and leadership then stayed. A follower still got up to 4,300 requests a second, where the second run's blackout had 7,000.

**The restart is still slow on these cores.** In the second run, about half of the coordinators' time went to reading sockets, mostly for handshakes, while the log waited to be replayed.

## On 100 real hosts again

That run was of `4b13b750`, which had about the changes of the middle column. No lease was revoked at its cold start, and the blackout's failovers were done after 34 s, where they had taken 41 s. Its blind time was still 92 s.

Two healthy nodes were still failed over, so the busy thread's connections were not the whole cause. Each time one storage process was wholly silent for about a second, while its host's other nodes answered.
We suspect that its collector ran out of room on the one core, but had no log of collections. A [later run](a-hundred-hosts-and-a-thousand.md#collectors-and-pages-on-one-core-hosts) logged them, and had no such stall and no false failover.

## Wrong guesses

- **That observers' pings kept the followers busy.** They were about 100 a second. The rest were refusals.
- **That sparing the nodes that the leader probes would end those refusals.** A node that waits for its lease gets no probes.
- **That followers can only refuse.** They also serve news of the catalog. While gateways had stopped asking them, one that lost its poll in a cut was blind for 9 s, which `RecoveryTest` caught.
- **That a starting node could be spared only if its whole host had no regions.** After a blackout, a neighbour's lease from before still has some. That caused the second run's three false failovers.

## Not built

Nodes other than coordinators still listen before they serve. Opening their ports last would make those handshakes free too, but a storage node must be listening when its first probe comes.
