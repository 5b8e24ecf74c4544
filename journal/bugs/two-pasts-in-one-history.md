# A copy, or a return to a cold copy, shared a history

**Found by** an outside test. A copy of a one-process server wrote and pruned the original's history. After a return to a cold copy, a hand-over named a round of the abandoned past.

**Cause.** An archivist went on from the replicated head, and never looked whether the folder had later rounds.

**Fix.** `FolderCheck` compares the two before each round, and the leader begins a new history if the folder has a round that it has not committed. A hand-over needs the folder's last marker to be the head's. See [the decision](../the-archive-trusts-the-folder.md).

**Test.** `ArchiveMishapsTest.aHistoryThatIsAheadOfTheClusterIsLeftToWhoeverWroteIt`, and `ArchiveOnBadStoresTest`.
