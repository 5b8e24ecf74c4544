# An accepted loss deleted a split's children

**Found** while fixing [the tables that an accepted loss did not give back](an-accepted-loss-gave-no-table-back.md).

**How it showed.** A table was split, and the lone coordinator went back to an earlier folder with `accept-loss`. The table stayed unreadable, and its rows were deleted, although nobody had written to it.

**Cause.** The folder knew only the parent, whose objects were gone. Nothing on the disks said whose the children's were.

**Fix.** Under a lone coordinator, a split stores a note among each child's objects (`SplitNote`): its table, keys, epoch and manifest. Its name is later than any other, so repair copies it and no garbage collection takes it.
The salvage replaces a region with the latest noted folders that cover its keys. The disks may also hold the children of failed splits, so it does that only if the region is gone or they have newer flushes.

A split before cluster version 4 has no note. A manifest names neither a table nor a range, so with two such tables a guess could show one's rows in the other.
If a region is gone, all later folders that nobody claims become hidden regions of its table. They stay until that is dropped or truncated, and a later folder of the coordinator finds them.

**Rejected.** A new manifest format would miss the children that have not flushed. A note in the disk node's duties would come up to 20 s after the split.

**Cost.** One more small write to the disks while the region is not serving.

**What stays.** A table that was split without a note is unreadable.

**Tests.** `AcceptedLossTest.aTableThatWasOnlySplitKeepsItsRows` and the three after it.

Two more cases were found later: [a split after `UNDROP`](an-accepted-loss-missed-an-undropped-table.md), and [several unreadable tables](one-drop-deleted-other-tables-folders.md).

**Tried for a split without a note.** A region with no manifest and no whole log was made unreadable if two unknown folders had ids in a row, as a split's children do.
But so do the regions of any new table. An empty table then failed its queries, and one with rows only in the log had no way back but `TRUNCATE`, so this was taken out. `anEmptyTableIsNotTakenForOneThatWasSplit` guards against it.
Such a table then came back empty, with status 200. The rule now looks at the folders' contents in place of their ids. A split leaves two children that end with the same object, or one with an object of a later epoch.
Folders whose first objects of epoch 1 differ are no relatives. An empty table is still refused if lost tables have both changed owner and compacted, since the disks then cannot tell; `TRUNCATE` ends that.

This release writes notes at every cluster version, so only the splits of earlier releases lack them.

**Why no salvage can give such a table back.** Take two lost histories, which both create a table `u` for another tenant. In one, `t` is overwritten, compacted and split, and `u` is purged. In the other, `u` gets those rows and is split, and `t` is purged.
Once the logs are trimmed, the disks hold the same two folders under the same ids, and the coordinator's folder is the same. Giving those folders to `t` is right in the first history, and shows another tenant's rows in the second.
Notes written after the upgrade would help only where the latest folder has run under this release, and were not built.

In `AcceptedLossTest`, `soDoesOneThatAnEarlierReleaseSplitThen` is expected to fail, and the test after it guards against the guess.
