# A full disk was no spare for a failover

**Found by** a model-run outside test of the fixes for full disks.

**How it showed.** One disk of three was full, so logs lay on the other two. One of those hosts died, and its regions answered no query until the full disk got room.

**Cause.** Sealing needs the log's end on two disks (S12). That copy may use a disk's reserve, but only disks with room were offered for it.

**Fix.** A full disk is offered if there is no other.

**Test.** `FullDisksTest.aLogOnTheOnlyTwoRoomyDisksIsSealedWithoutOneOfThem` failed before the fix.

**A second find.** A test of the operator's tools filled the disk with Tallow's own objects, and the failover waited again. The copy had the same floor as objects, 64 MB,
which is where every full disk ends up. Its floor is now 16 MB. The test's second case failed before that.

**Cost.** None. A log that is larger than what is left of the reserve still waits for room.
