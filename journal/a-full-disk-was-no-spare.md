# A full disk was no spare for a failover

**Found by** a model-run outside test of the fixes for full disks.

**How it showed.** One disk of three was full, so logs lay on the other two. One of those hosts died, and its regions answered no query until the full disk got room.

**Cause.** Sealing needs the log's end on two disks (S12). That copy may use a disk's reserve, but only disks with room were offered for it.

**Fix.** A full disk is offered if there is no other.

**Test.** `FullDisksTest.aLogOnTheOnlyTwoRoomyDisksIsSealedWithoutOneOfThem` failed before the fix.

**Cost.** None. A log that is larger than the reserve still waits for room.
