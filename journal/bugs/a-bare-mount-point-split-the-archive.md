# A host without the mount split the archive

**Found by** an outside test, at `archive start` and after a reboot of all hosts. The lag was good, and no restore worked.

**Cause.** Until a history had a round, each archivist made the folder and wrote the claim wherever its path led. Storage nodes then found a claim in both folders.

**Fix.** `start` has every live storage node look for its claim. An archivist claims only a folder that has the history before its own. Storage nodes look for the last round's marker, which an old copy of the folder lacks too. See [the decision](../the-archive-trusts-the-folder.md).

**Test.** `ArchiveMishapsTest.aStartIsRefusedWhileTheLeadersHostLacksTheMount`, and `ArchiveOnBadStoresTest`.
