# `cluster up` did not say that its nodes ran

**Found** as a lead in a model-run test of full disks.

**How it showed.** With no byte free, `tallow cluster up` said only "cannot write cluster.json", and left the nodes running.

**Cause.** The file is written after the nodes have started, and that failure ended the command.

**Fix.** The error names the nodes that run. Nodes that the file does not name yet are stopped, since `cluster down` would not find them.

**Test.** `FullDiskStartTest.aLocalClusterWithNoByteFreeSaysWhichNodesRun` failed before the fix.
