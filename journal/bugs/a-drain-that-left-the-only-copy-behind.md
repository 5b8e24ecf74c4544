# A drain that left the only copy behind

Found by a model-run outside test of the operator's tools.

**How it showed.** With one copy, a disk node stalled while it was drained. The drain and `nodes remove` succeeded, and the table's objects were gone with the node.

**Cause.** A region's placement changes before its objects move. `RestoreCopies` left a silent former disk out of the sources, so the new disk
had nothing to fetch, and `DrainDisk` took 2 s of silence for a node that would never hand anything over.

**Fix.** A move of a region's only copy ends only when the new disk has compared with the former one and lacks nothing. The step is in Raft, so it outlasts a leader.
With three copies, the drain of a silent node ends only once the other disk nodes of its cell are caught up.

**Test.** `LastCopyTest.aDrainOfTheOnlyCopyWaitsForItsSilentNode`.

**Cost.** With one copy, other moves of copies wait too. If the node is gone for good, one of its name on an empty folder ends the wait.
