# One late answer gave a node its time for orders anew

**Found** by the simulator, when an unrelated change shifted its events. A node that was behind and ignored its orders kept a region closed for over 45 s.

**Cause.** The leader began the node's 10 s afresh whenever it looked during a silence of a quarter of a second. A node that is behind has many of those.

**Fix.** Only a silence of over a second does that. Asking for a verdict of death was too much: nodes behind a split then lost their leases as it healed.

**Test.** `BusyNodesTest.aNodeThatStaysBehindAndIgnoresItsOrdersLosesItsRegions`.
