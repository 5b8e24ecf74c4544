# An interrupted roll left a node drained

**Found** by a model-run outside test of the operator's tools. After Ctrl-C, a second `cluster roll` succeeded and left a storage node drained for good.

**Cause.** A roll could not tell its own drain from an operator's, which it must keep.

**Fix.** It notes the node in the folder, in `drained-by-roll`, before it drains. The next roll starts and undrains that node first. A handler for the signal would miss a kill or a lost connection.

**Test.** `ClusterFolderTest.aRollUndrainsWhatAnInterruptedOneLeftDrained`.
