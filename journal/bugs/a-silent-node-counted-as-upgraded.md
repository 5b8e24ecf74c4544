# A view showed partial totals after a node of 0.5.0 had been away

**Found** by a model-run outside test of recent fixes. Days that a view had regained counted only some regions.

**Cause.** A new leader took a storage node that had not answered for an upgraded one, and brought the periods back. The node returned, got regions, and could not compute them.

**Fix.** Periods come back only once every storage node has answered as 0.5.1 does.

**Cost.** If a storage node has been down since before the upgrade, they wait until it returns or is removed.

**Test.** `ExpiryBoundariesTest.periodsWaitForADeadStorageNodeOnlyIfItRanAnEarlierRelease`.
