# A lost file passed the lag and a hand-over

**Found by** an outside test, which removed one object's file. The hand-over succeeded, and the next site's restore failed as a whole.

**Cause.** Nothing read the archive's files back.

**Fix.** `Inspector` has storage nodes check a few regions after each round, and all of them after a find and for a hand-over. The next round copies anew what was lost, and the moments before it are listed as damaged. See [the decision](../the-archive-trusts-the-folder.md).

**Test.** `ArchiveMishapsTest.aHandOverEndsOnlyOnceALostFileIsReplaced`, and `ArchiveOnBadStoresTest`, which catches a node that reads nothing back.

**A second outside test** found that the reported gap left out the damaged moments, and that a chain without markers failed the whole list. The gap now begins at the last sound moment, and such a chain is listed as damaged.
