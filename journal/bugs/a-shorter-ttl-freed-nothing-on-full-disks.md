# A shorter TTL freed nothing on full disks

**Found** by a model-run outside test of hosts' faults. With 20 MB free, all rows of a table expired, and its 27 MB stayed.

**Cause.** Dropping objects needs a new manifest, and a disk refused every object under 32 MB of room, which it keeps for a failover.

**Fix.** A manifest that only drops expired objects says so, and is taken down to 1 MB. A later test found that a table with a materialized view must first seal its buckets. That manifest now goes as deep, and ahead of the region's other upkeep.

**What remains.** An object that also has live rows must be written again, which needs room.

**Test.** `ExpiryBoundariesTest.aShorterTtlFreesSpaceOnDisksThatTakeNoOtherObject`.
