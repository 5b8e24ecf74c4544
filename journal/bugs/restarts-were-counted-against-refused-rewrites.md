# Orderly restarts on full disks stopped a region's compactions for an hour

**Found** by an outside test. A shorter TTL then freed nothing of that region.

**Cause.** The leader heard when a rewrite began and when it committed, but not when it failed. So work that the disks had refused stayed on record as under way, and each later restart counted as a death during it.

**Fix.** An owner takes its request back when the work ends without a commit. That is a hint, which an older leader takes for one more try.

**Test.** `FullDisksTest.restartsAfterRewritesThatFoundNoRoomAreNotCountedAgainstThem`.
