# One node without the bucket stopped the archive

**Found by** an outside test, for a storage node. The new simulation then showed it for an archivist whose requests hang.

**Cause.** A copy always went to the live owner, and was asked for there for ever. An archivist gave way only after failures, and a request that hangs never fails.

**Fix.** `Workers` gives a task that fails to another node, and one that takes long to an idle node too. It passes the first over until that reaches the folder again, and `error` names it. An archivist gives way if a small request gets no answer for 5 s.

**Test.** `ArchiveMishapsTest.othersCopyForAStorageNodeThatLacksTheFolder`, and `ArchiveOnBadStoresTest`.
