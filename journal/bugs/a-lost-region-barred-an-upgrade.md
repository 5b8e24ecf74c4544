# A lost region barred an upgrade

**Found** as what [an earlier fix](a-lost-region-kept-its-cluster-down.md) had left. `cluster roll` restarted nothing until the table with a lost region was dropped.

**Cause.** It waited for every region to be open. A drain of that region's owner would not have ended either.

**Fix.** A region that is still opening after a minute in which every node was up is named and left out. Its owner restarts without a drain. A region that closes during the roll still stops it.

**Test.** `ClusterFolderTest.aLostRegionLeavesTheClusterRunningAndIsNamed` now rolls every node before it drops the table.
