# A copy called a revoked lease's node

**Found** by a model's reading of rule S17, and reproduced in the simulator only.

**How it showed.** Coordinators that were copied in the middle of a split asked the original's storage node to flush and link the region.

**Cause.** A copy forgets the nodes' addresses, but each lease has its holder's too, and that step did not ask whether the lease was live.

**Fix.** Procedures take a holder's address from `ClusterState.addressOf`, which gives port 0 once the node is no longer there. A backup's last pass and the last flush of a drop had the same call.

**Wrong guess.** A backup's ordinary copying was suspected too. It waits until the region is confirmed, which in a copy means a new owner.

**Test.** `RebootedCoordinatorsTest.aCopyFromTheMiddleOfASplitAsksNothingOfTheOriginalsNodes`.
For the last pass, `BackupsUnderChangeTest.aChangeThatWaitsForAPassAsksNothingOfAForgottenOwner` fails with the lease's own address put back.
