# `cluster restart` failed on a full disk

**Found** by a model-run outside test of the operator's tools. Under `tallow host` it said "cannot write cluster.json", and restarted nothing.

**Cause.** It puts the node's release on record before it stops the node, even if that release is there already.

**Fix.** A failed write counts only if the record names another release. So an upgrade still needs room for the file, and stops nothing without it.

**Test.** `FullDiskStartTest.aNodeUnderAHostIsRestartedWithNoByteFree`, which failed before the fix.
