# An accepted loss missed an undropped table

**Found** by a model-run outside test.

**How it showed.** A table was dropped or truncated, brought back with `UNDROP`, and split. The lone coordinator then went on from an earlier folder with `accept-loss`, and the table was unreadable.

**Cause.** A [split's note](an-accepted-loss-deleted-a-splits-children.md) named its table by id and count of truncations, and `UNDROP` changes one of them.
The salvage also passed over the parked regions of tables that the folder knew as dropped, though their manifests may have been replaced since.

**Fix.** From cluster version 4 a region has an origin: the earliest region that it is known to be a part of. A split hands it down and puts it in the note, and `UNDROP` leaves it alone.
The old match stays, for the descendants of a split before that version. The regions of dropped tables are salvaged like others, and stay hidden.

**Cost.** One number in each region's record and each note.

**Tests.** In `AcceptedLossTest`, `aTableThatWasUndroppedAndSplitKeepsItsRows` and the two after it.
