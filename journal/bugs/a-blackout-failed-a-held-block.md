# A blackout failed a block that held its tables

**Found** by `tallow check lost-site`, which for a while excused it. A block failed with "its regions did not check it within 20 s" once its site was back.

**Cause.** The limit on a hold goes by the wall clock, so it also counted the time in which no leader asked the regions.

**Fix.** A leader that has not itself led for 20 s releases such a hold, and the block checks afresh, as after a failover. The excuse is gone.

**Test.** `BlockCommitTest.aBlackoutThatOutlastsItsHoldDoesNotFailABlock`.

**That left out a pause,** as an outside test found: a lone server keeps its term through one. The 20 s now start again after the leader's own stall, and the rounds of a block's corrections go by the same rule (`aPauseThatOutlastsItsHoldDoesNotFailABlock`).
