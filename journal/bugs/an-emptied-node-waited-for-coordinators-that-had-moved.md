# An emptied node waited for coordinators that had moved

**Found** by a model-run outside test of the operator's tools. After all three coordinators had moved, an emptied disk node on a host with the old list stayed `down`.

**Cause.** A node learns a new leader from its probes, but takes none until it knows its cluster's id, which it asked only of the list. The host's commands had no address that answered either.

**Fix.** Disk and storage nodes note a leader that their list lacks in `moved-leader.json`. An empty node of that host takes the id from such a note, if that leader confirms it. Commands try those addresses too.
A note holds only for the list that it was made under, or a copy of the cluster would find the original through it.

**What stays.** A node started by itself, or one that the leader has never heard of, needs the new list.

**Test.** `MovedCoordinatorsTest.anEmptiedNodeAndTheCommandsFindThemThroughTheirHostsOtherNodes`.
