# Large commits made a chain that no heap held

**Found by** an outside test. After minutes of upserts or transactions, each new archivist died of `OutOfMemoryError`, and so did a second site in its restore.

**Cause.** The rows of such statements pass through the Raft log, and rounds store its entries. A chain ended only by time, and every reader decoded all its rounds at once.

**Fix.** `History.visit` hands over one round at a time, and reads ahead only rounds under 128 KB. That restores the long chains which exist. A new chain also ends at 64 MB of entries. A repeated search for a procedure joins the one under way.

**Test.** `ArchiveMishapsTest.largeCommitsEndRoundsAndChainsSoonerAndLeaveNoGap`, and `EarlierArchiveTest` for a chain of 0.6.0 that is larger than the heap.
