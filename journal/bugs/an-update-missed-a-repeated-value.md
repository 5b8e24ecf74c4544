# An UPDATE missed a repeated value

**Found by** a model's reading of its own fix.

**How it showed.** An `UPDATE` of the latest rows overwrote a row that was written again after it had ceased to be the latest.

**Cause.** After eight differing readings it went without a last check, and so noticed only writes that changed a value.

**Fix.** The statement [corrects a snapshot](../correcting-a-snapshot.md), and the exception is gone.

**Test.** `CorrectedSnapshotsTest.aRowThatWasWrittenAfterItCeasedToBeTheLatestIsNotMarked`.
