# A shorter TTL freed nothing on full disks

**Found** by a model-run outside test of hosts' faults. With 20 MB free, all rows of a table expired, and its 27 MB stayed.

**Cause.** Dropping objects needs a new manifest, and a disk refused every object under 32 MB of room, which it keeps for a failover.

**Fix.** A manifest that only drops expired objects says so, and is taken down to 1 MB. A later test found that a table with a materialized view must first seal its buckets. That manifest now goes as deep, and ahead of the region's other upkeep.

If another program had taken that last megabyte too, nothing was ever freed. Such a manifest now has the disk node's `spare-room` deleted. A program that goes on writing can take that room from overdue log entries, which are then withdrawn.

**What remains.** An object that also has live rows must be written again, which needs room. So do the buckets that a view has yet to store. They can be as large as the rows, so they may not take the room that is kept for a failover.

**Test.** `ExpiryBoundariesTest.aShorterTtlFreesSpaceOnDisksThatTakeNoOtherObject` and `ExpiryWithoutRoomTest`, whose case of a view that is behind is expected to fail.
