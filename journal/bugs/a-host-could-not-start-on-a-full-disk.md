# A host could not start on a full disk

**Found** by a model-run outside test of upgrades. `tallow host` exited at every start, and its service ended the nodes before the coordinator had freed its `spare-room`.

**Cause.** The supervisor writes `cluster.json` after it starts the nodes, and a failure of that ended it.

**Fix.** It keeps the layout in memory, supervises by that, and tries the write again until it succeeds.

**Test.** `FullDiskStartTest.aHostStartsWithNoByteFree`.
