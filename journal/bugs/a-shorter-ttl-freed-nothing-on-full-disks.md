# A shorter TTL freed nothing on full disks

**Found** by a model-run outside test of hosts' faults. With 20 MB free, all rows of a table expired, and its 27 MB stayed.

**Cause.** Dropping objects needs a new manifest, and a disk refused every object under 32 MB of room, which it keeps for a failover.

**Fix.** A manifest that only drops expired objects says so, and is taken down to 1 MB. A later test found that a table with a materialized view must first seal its buckets. That manifest now goes as deep, and ahead of the region's other upkeep.

If another program had taken that last megabyte too, nothing was ever freed. Such a manifest now has the disk node's `spare-room` deleted. A program that goes on writing can take that room from overdue log entries, which are then withdrawn.

A model-run outside test of the tools then found that one stale bucket of a view kept all later rows, since full disks refused it. A step for which an expired object waits now goes as deep too, and ahead of a compaction that has failed. Its buckets can take room that is kept for a failover, until the rows go.
A test of that fix found that another view's refused step took its turn for ever, so such views now go first.

Three cases were left. An object that also had live rows was written again only with its whole run, which full disks refused. Beside a view, an unflushed old row kept every later bucket from being sealed, and its flush was refused. And a view's own expired buckets went by an ordinary step.
`ExpiredRoom` now says for all of these whether a step lets a whole object go, or a quarter of one's span of time, and such a step goes as deep. Partly expired objects are written again about one at a time, before any merge.
Sealing past the late row would have needed no room, but would have left it out of the view.

**What remains.** The rest of one object must fit in what is left, and so must a view's buckets or a region's unflushed rows. As on any disk, rows that expired less than half a TTL ago stay until their object goes.

**Test.** `ExpiryBoundariesTest.aShorterTtlFreesSpaceOnDisksThatTakeNoOtherObject` and `ExpiryWithoutRoomTest`.
