# A region that is being moved waits for the coordinators

**Found by** a model-run outside test of the core. If the coordinators go away between a region's release and its next owner's opening, it serves nothing until they return. A split has the same gap. It is **open**.

**Why the old owner cannot go on.** Take two runs in which it reports its release and then hears nothing. In one the coordinators die before they commit. In the other they commit, the new owner acknowledges a write, and only the old owner is cut off.
It sees the same in both. If it serves in the first, it does in the second too, where its reads miss that write and its own writes lie past the end that was replayed. Its log is no witness, since a move fences nothing.
Nor can it ask the new owner and serve on a "no": the commit may stand with its order still on its way, and gateways that have heard of it call the new epoch only. So no fix exists while the leader decides after the release.

| Option | Verdict |
|---|---|
| Serve again after a time-out | Loses acknowledged writes, as above |
| Serve reads only | They can be stale (S13) |
| Serve again if the release was never reported | Safe, but covers only the drain, which is one write to the log |
| Commit the move first. The owner hands over to its successor directly, and forwards its epoch's requests until gateways know. | It would close the gap for moves. It replaces S8, needs S9's serial numbers and deadlines to hold across a second hop, and gives each failover a region with two possible owners. A split would also need a flush without a coordinator (S14). |

These were weighed, and none was built.

**Test.** `KnownWaitsTest.aRegionThatIsBeingMovedServesWhileTheCoordinatorsAreAway` and `aRegionThatIsBeingSplitServesWhileTheCoordinatorsAreAway`, which are expected to fail.
