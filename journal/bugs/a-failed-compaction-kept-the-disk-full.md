# A compaction that ran out of disk kept it full

**Found by** model-run outside tests of storage and of the core.

**How it showed.** With 300 MB free, a compaction failed half-way. Its output stayed, and no write was taken again, even after a restart.

**Cause.** Garbage was deleted only after an accepted commit, [for a good reason](garbage-after-a-refused-commit.md). On a full disk there was never another.

**Fix.** A rewrite that fails before it asks for its commit can be in no manifest, so its objects go at once. Those of refused commits are still kept until a commit is accepted.

**Test.** `StorageNodeTest.aRewriteThatRunsOutOfDiskGivesBackOnlyItsOwnObjects` failed before the fix.

**Cost.** A compaction that lacks room is still tried again, and writes get a 503 while its output fills the disk.
