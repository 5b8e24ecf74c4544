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

**What stays.** A table that was split without a note is unreadable. If it had never flushed before the older folder, it comes back empty, since it cannot be told from one that was never written to.

**Tests.** `AcceptedLossTest.aTableThatWasOnlySplitKeepsItsRows` and the three after it.

**Still open.** A model-run outside test found two more cases. No fix was tried for either.

- `UNDROP` raises a table's count of truncations, so the notes of a later split no longer match it. The table is unreadable, or empty if it had not flushed. A note that named its ancestors would not depend on that count.
- All unclaimed folders go to the first unreadable table. Dropping that one deletes those of the others.

`aTableThatWasUndroppedAndSplitKeepsItsRows` and `aTableThatWasSplitBeforeVersionFourKeepsItsRows` are expected to fail.
