# Shorter tails

**Problem.** A failover and a blackout replay what has not been flushed. One earlier run had only 10 MB on each node, and [its first kills were very short](the-full-load-on-sixteen-cores.md#tried-and-not-kept).
So we meant to bound the tail by what its replay costs, and to pay with more flushes in calm.

A node already flushes its longest tails early once they add up to 48 MB. Replay costs by the byte, so we lowered that bound to 12 MB. Nodes then held 14 to 24 MB of rows, against about 40.

| One run each, on [the same rig](the-order-of-a-recovery.md#the-rig) | 48 MB | 12 MB |
|---|---|---|
| Busy cores before the fault | 7.5 to 11, over many runs | 9.3 |
| Restarts: the first four kills, s | 5.1, 6.7, 10.7, 10.0 | 3.5, 4.3, 8.5, 7.9 |
| The last four | 11.1, 9.2, 10.4, 11.5 | 10.7, 10.7, 28, 17 |

The runs also differ in one change to the gateway, and the second lost 4% of its cores to the machine's host. **The bound was not kept.** It may help the first kills by 2 s, but the worst kill decides, and that was no better.

- A profile explains why. In a blackout's 780 core-seconds, applying the logs took about 12 and reading them about 19. Even no tail at all would save only 2 s.
- On full cores flushes give way, so the bound lapses just when it is needed. To keep it then would take the cores from the recovery.

**Our wrong guess** was that the earlier run was quick because its tails were short. It had been forced to flush by a full disk, and so was [our own best run](the-order-of-a-recovery.md#restarts). In ours, the storage nodes' workers then took about a third less than usual, probably since few flushes were due.
Putting flushes off for a minute after a failover might gain the same. That needs more room for rows than a node has beside its heirs, and was not tried.
