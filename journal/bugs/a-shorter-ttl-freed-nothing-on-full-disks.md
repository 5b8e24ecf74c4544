# A shorter TTL freed nothing on full disks

**Found** by a model-run outside test of hosts' faults. With 20 MB free, all rows of a table expired, and its 27 MB stayed.

**Cause.** Dropping objects needs a new manifest, and a disk refused every object under 32 MB of room, which it keeps for a failover.

**Fix.** A manifest that only drops expired objects says so, and is taken down to 1 MB. A later test found that a table with a materialized view must first seal its buckets. That manifest now goes as deep, and ahead of the region's other upkeep.

If another program had taken that last megabyte too, nothing was ever freed. Such a manifest now has the disk node's `spare-room` deleted. A program that goes on writing can take that room from overdue log entries, which are then withdrawn.

A model-run outside test of the tools then found that one stale bucket of a view kept all later rows, since full disks refused it. A step for which an expired object waits now goes as deep too, and ahead of a compaction that has failed. Its buckets can take room that is kept for a failover, until the rows go.
A test of that fix found that another view's refused step took its turn for ever, so such views now go first.

**What remains.** An object that also has live rows must be written again, which needs room. So must a view's buckets fit in what is left, and a shorter TTL on the view itself still waits for room. Beside a view, so does all expiry while an old row is not yet flushed.

**Test.** `ExpiryBoundariesTest.aShorterTtlFreesSpaceOnDisksThatTakeNoOtherObject` and `ExpiryWithoutRoomTest`.
