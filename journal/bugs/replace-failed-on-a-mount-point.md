# `replace` failed on a mount point

**Found** by a model-run outside test of the operator's tools. With a device mounted at `nodes/NAME`, `cluster replace` stopped the node and failed with "Device or resource busy". By the code, a link to a device was moved aside, and the node filled the parent's disk.

**Cause.** It renamed the folder itself.

**Fix.** For a link, or a folder that cannot be renamed, it moves the contents into a subfolder.

**Test.** `ClusterFolderTest.nodesAreFoundThroughLinksAndWithoutARecord` has the link. A mount needs privileges, so only the outside test has one.
