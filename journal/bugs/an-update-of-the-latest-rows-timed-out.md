# An UPDATE of the latest rows timed out

**Found by** a model's reading of its own fix.

**How it showed.** It never ended if a series was written faster than the statement read.

**Cause.** Two readings had to agree.

**Fix.** The statement [corrects a snapshot](../correcting-a-snapshot.md), which needs one reading.

**Test.** `CorrectedSnapshotsTest.theLatestRowsAreUpdatedHoweverFastOthersFollow`.
