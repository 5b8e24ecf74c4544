# A node ran off the record

**Found** by a model-run outside test of the operator's tools. `tallow host` restarted a node while its disk was full. `restart` then missed that process, and it outlived its supervisor.

**Cause.** Its id could not be written to `cluster.json`, and commands knew no other way to find it.

**Fix.** When a node's recorded process is gone, `NodeProcesses` looks among all processes for a server in its folder. Writing the id into the lock file would fail on the same full disk.

**Test.** `ClusterFolderTest.nodesAreFoundThroughLinksAndWithoutARecord`.
