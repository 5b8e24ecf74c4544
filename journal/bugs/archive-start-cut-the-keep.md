# `archive start` cut the keep to 14 days

**Found by** an outside test, which typed the manual's steps for a lost site on an archive with `--keep 90d`. Within 40 s a moment of 20 days ago was deleted.

**Cause.** The gateway filled in the default, so the leader could not tell it from an operator's wish.

**Fix.** A start without `--keep` takes the cluster's own keep in that folder, or else the longest of the folder's histories. No new file records it: each round has its cluster's `ArchiveState`, so archives of 0.6.0 give it too. If that round is damaged, the start asks for `--keep`.

**Test.** `ArchiveFoldersTest.aStartWithoutAKeepLeavesTheFoldersAsItIs`.
