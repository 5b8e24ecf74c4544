# Each stall of a slow node counted as a relapse

**Found** by the simulator. A host that lost a tenth of its packets for half a minute stayed on probation for 32 s afterwards.

**Cause.** A slow node is found dead after 1.5 s without an answer. Each such verdict doubled its probation, though the node had never been well in between.

**Fix.** A node that is still slow, and already has a strike beyond that, gets no further one for a death.

**Test.** `DoubtfulHostTest.aSlowHostIsAvoidedUntilItsProbationIsOver`.
