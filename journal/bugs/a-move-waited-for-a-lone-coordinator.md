# A move waited for a lone coordinator

**Found** while [moves without a leader](../moves-without-a-leader.md) were designed. If a cluster's only coordinator went away after a region's release, that region served nothing until it was back.

**Cause.** It named no successor, since it may lose that promise with its folder.

**Fix.** It names successors as a group does. For a move, a lost promise is no worse than a lost move. But a parent now takes writes after its last flush, and `accept-loss` dropped those: nine rows in the simulator.
So the children of a lost split replay their parent's log, and [skip what they have flushed](an-accepted-loss-undid-a-delete.md).

**Cost.** Those few rows are still among the accepted losses if the folder is from before cluster version 5, if 0.5.0 accepts the loss or compacted the child before its first flush, or if a lost child took them before its own split.

**Tests.** `KnownWaitsTest.soDoBothWhileALoneCoordinatorIsAway`, `LostPromiseTest`.
