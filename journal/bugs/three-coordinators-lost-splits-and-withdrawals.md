# Three coordinators lost splits and withdrawals at an accepted loss

**Found** by a model-run outside test of the operator's tools. All three went on from older folders, and a table that had been split since was unreadable or lacked its later flushes. The simulator then showed that a write which full disks had refused came back too.

**Cause.** The salvage learns of both from notes on the disks, and only a lone coordinator wrote them.

**Fix.** Every leader writes them.

**Cost.** Each split and each withdrawal waits for one more small write to the disks.

**Limits.** Earlier releases left no notes under three coordinators, and [a split without one cannot be found](an-accepted-loss-deleted-a-splits-children.md).
A group still withdraws a write if no replica can sync the note. Otherwise one full file system would stop queries, to guard against the loss of all three folders.

**Tests.** `LostPromiseTest.soDoTheyUnderThreeCoordinators`, `WithdrawnWritesTest.norDoThreeCoordinatorsOnOlderFolders` and the test after it.
