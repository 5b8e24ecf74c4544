# Rows that were seen after an accepted loss vanished later

**Found** by a model-run outside test of the operator's tools. A table had 400 rows after `accept-loss`, and 349 after the next crash.

**Cause.** The child of a lost split is given its parent's log, though it may have had another owner. A running heir still had a copy of that owner's log, and the first replay took rows from it. Later replays read the parent's log from the disks.

**Fix.** A log that an accepted loss has flagged is read only from the disks, so every owner finds the same rows.

**Cost.** The unflushed rows that a lost child took under another owner are now always among the accepted losses.

**Test.** `LostFlushTest.anHeirShowsNoRowsThatTheNextOwnerWouldLack`.
