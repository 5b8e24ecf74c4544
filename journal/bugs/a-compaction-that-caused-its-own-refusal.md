# A compaction that caused its own refusal kept the disks full

**Found by** a model-run outside test of the core, after [the first fix](a-failed-compaction-kept-the-disk-full.md).

**How it showed.** Four disk nodes had 380 MB free each, and a region of 280 MB was compacted. Every write then got a 503, for as long as was watched.

**Cause.** The output filled the region's disks, so the region was given another, and the commit was refused for its old placement.
The objects of a [refused commit](garbage-after-a-refused-commit.md) were kept until a later one was accepted, which full disks never allow.

**Fix.** If the owner, the epoch and the previous manifest still stand and only the placement has moved on, no try was accepted and none can be. The refusal says so, and the objects go at once.

**Tests.** `StorageNodeTest.aRewriteThatCanNeverBeCommittedGivesItsObjectsBack` failed before the fix. `SafetyRulesTest.aManifestForOtherContentsIsRefused` holds the other refusals to their doubt.

**Cost.** One hint in a reply. Such a compaction's work is still lost, and writes get a 503 while its output fills the disks.
