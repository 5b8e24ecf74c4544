# A lost region kept its cluster down

**Found** by reading, and shown on real processes.

**How it showed.** With the objects of one region gone, `cluster up` waited 130 s and then stopped every node. So no other table served for long, and that one could not be dropped.
By the code, `roll` restarted one node, and failed after as long. Neither named the table.

**Cause.** `up` took any failure of its wait for a failed start.

A model-run outside test of the operator's tools found the same on a full disk, whose disk nodes are never ready.

**Fix.** If all nodes run and have a leader, `up` leaves them running, names the tables or the full disks, and exits with 1. `roll` counts such a region among its reasons to wait, before it restarts anything.

**Left.** `up` still waits its two minutes, since a slow opening looks the same. `roll` [later learnt to go on](a-lost-region-barred-an-upgrade.md).

**Test.** `ClusterFolderTest.aLostRegionLeavesTheClusterRunningAndIsNamed`, which failed before the fix, and `FullDiskStartTest.aLocalClusterIsLeftRunningOnAFullDisk`, whose script did.
