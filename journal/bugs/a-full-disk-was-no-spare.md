# A full disk was no spare for a failover

**Found by** a model-run outside test of the fixes for full disks.

**How it showed.** One disk of three was full, so logs lay on the other two. One of those hosts died, and its regions answered no query until the full disk got room.

**Cause.** Sealing needs the log's end on two disks (S12). That copy may use a disk's reserve, but only disks with room were offered for it.

**Fix.** A full disk is offered if there is no other.

**Test.** `FullDisksTest.aLogOnTheOnlyTwoRoomyDisksIsSealedWithoutOneOfThem` failed before the fix.

**A second find.** A test of the operator's tools filled the disk with Tallow's own objects, and the failover waited again. The copy had the same floor as objects, 64 MB,
which is where every full disk ends up. Its floor is now 16 MB. The test's second case failed before that.

**A third find**, by a model-run outside test of the operator's tools. The copy of a 32 MB log left 20 MB, less than a manifest needed, so a shorter TTL freed nothing.
Small objects may now go down to 8 MB once such a copy has left under 48 MB, until the disk has that much again or its node restarts. `ReserveTest` failed before that, and so did the tester's script, which now passes.

**Left then,** and [fixed since](a-long-log-did-not-fit-a-full-disk.md). A log that was larger than what is left of the reserve, about 40 MB, still waited for room, and so did changes to its regions' tables. The error now names the full disk.
These were considered, and not tried:

| Option | Why not |
|---|---|
| Seal with the one holder | Its last entries may be on no other disk. Queries would return them, and the loss of that disk would take them back (S12). |
| Copy only the unacknowledged end | The holder does not know where that begins, and a segment has one list of replicas |
