# An interrupted roll left a node stopped

**Found** by a model-run outside test of the operator's tools. Without a supervisor, a `roll` that was interrupted while it stopped a node left it down. Run again, it waited for that node until its limit.

**Cause.** The roll noted only a node that it had drained.

**Fix.** It notes each node and its process before it stops it. The next roll starts that node first, even before it asks the leader, which may be that node.

**Test.** `ClusterFolderTest.aRollStartsWhatAnInterruptedOneLeftStopped`.
