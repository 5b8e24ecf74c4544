# The root of a new disk did not count as empty

**Found by** a model-run outside test, for backups. A search for the same mistake found two more places. `tallow credentials` refused such a folder, and a node on a device of its own left its folder readable by other users.

**Cause.** `lost+found` counted as content.

**Fix.** `FileVolume` leaves it out of its root's listing, which replaces the backups' own filter. The folder of an existing node keeps its mode.

**Tests.** `NodeFolderTest` and `CredentialsCommandTest.theRootOfANewFileSystemCountsAsEmpty`.
