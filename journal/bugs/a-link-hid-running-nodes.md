# A symbolic link hid running nodes from the commands

**Found** by a model-run outside test of the operator's tools. With `--dir` through a link, `cluster replace` moved the folder from under a live disk node; after three, no disk had the rows. `down` said "Stopped" and stopped nothing.

**Cause.** A process was recognised by the text of its `--dir`.

**Fix.** The folder is compared as a file, with the path that the process was started with. Whatever that misses, such as a folder that was moved, meets the node's own lock: `replace` and `down` fail while another process holds it.
`replace` also stops, moves and starts under the folder's lock, so that `tallow host` cannot start the node in between.

**Test.** `ClusterFolderTest.nodesAreFoundThroughLinksAndWithoutARecord`, and the end of `anotherClusterOnTheSamePortsIsNotTakenForThisOne`.
