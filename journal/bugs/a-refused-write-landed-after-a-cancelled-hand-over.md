# A refused write landed after a cancelled hand-over

**Found by** the simulator, in seed 100,000,007 of `SiteChangeUnderFaultsTest`, once the slews' margins had changed its order of events. A write got a 503, a query missed it, and a later one showed it.

**Cause.** The network delivered one try twice. The owner refused the first copy for the hand-over, and the gateway answered at once. The hand-over was then cancelled, and the second copy arrived before its deadline. Every other refusal that ends a write is for good.

A real connection delivers a try once, but S9 does not rest on that.

**Fix.** A lease remembers the latest deadline that it has refused, and takes no try with an earlier one. The gateway sends a new write that this stops again.

**Test.** `HandOverTest.aRefusedTryThatArrivesAgainAfterTheCancellationIsNotStored` failed before the fix.
