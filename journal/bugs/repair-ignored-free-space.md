# Repair ignored free space

**Found** by a model-run outside test of full disks. A region left three full disks for three that had no room for it, and could not be read. The balancer gave a nearly full disk its regions back. And `DiskFailed` paged for full disks.

**Cause.** Neither repair nor balancing compared a region's size with a disk's room. A new disk that had given up fetching counted as a holder. The alert's metric did not tell full from failed.

**Fix.** A disk that answers is replaced only by one with room (`RoomyDisks`). Sizes can be unknown and room can vanish, so `RepairPlan.canSpare` also keeps a whole copy among the disks that readers ask.
A copy that waits for room no longer needs a target that is caught up, since a failed handover made each wait for the other. The alert uses the new `tallow_disk_failed`.

**Cost.** A drain waits while no other disk has room.

**What stays.** With one copy, a region cannot be read while it moves, and so for as long as its new disk is full.

**Tests.** `CrampedDisksTest`, `DiskConditionTest`.
