# A leader that lost its large packets stayed in office

**Found** by a model-run outside test of narrow links. Behind a port with an MTU of 1,400, the leader's orders never arrived, and a dead node's regions stayed without an owner.

**Cause.** Polls and heartbeats are small, so the followers saw no fault. The leader did find itself cut off, but its jammed connections made both followers look too ill to take over.

**Fix.** The voters send each other 9 KB and back every 2 s (`LargePackets`). A link that fails those trials while it answers every poll does not count toward a majority. A leader without one hands over, by the voters' evidence and not by its own verdicts.

**Test.** `PartlyCutLeaderTest.aLeaderThatLosesLargePacketsHandsOver`.
