# A held flush kept its region closed

**Found by** a tester of [the fix for long tails](long-tail-on-smaller-heirs.md).

**How it showed.** A region came from a node with more memory, so it could open only with a flush. Owners died during that flush, and the leader held it back. The region was closed for 68 s.

**Causes.** There were two, and the simulator showed the second.

- The region stayed on a small node, although a large one could have opened it without a flush. A node that has just restarted is not at ease, so no move chose it.
- Regions that fail over together were tried together. In the simulator, a sound region was blamed for each death that its neighbour caused, and stayed closed as long.

**Fix.** A region that waits for a held flush moves at once to the node with the most memory, if that is more than its owner has. No planned move takes it away while the hold lasts.
A node runs only one trial of a held flush at a time, so a sound region is held for 16 s at most. Its owner's `doubt` in `system.nodes` names a region that still waits.

**What remains.** No node that runs has the memory, and three owners have died during the flush, the last at a time of the leader's choosing.

| History | The leader sees | A try within every 30 s |
|---|---|---|
| Something else killed the three owners | Three owners lost during the flush | Opens the region |
| The flush kills whoever runs it | The same | Never opens the region, and kills a node each time. Without restarts, the whole cluster is gone. |

So no rule both keeps the deadline in the first history and bounds the deaths in the second, and the growing hold stays. Capping it at 16 s while all lost owners are back was considered.
It would leave every tenant with a failover each 20 s for ever, for the sake of the far rarer history.

**Tests.** `LessMemoryTest.aRegionWhoseFlushIsHeldBackGoesToANodeWithTheMemoryForIt`. `LongTailTest.itServesWhileItsFlushIsHeldBack` is still expected to fail.
