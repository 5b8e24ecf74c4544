# A held INSERT stopped queries

**Found by** a model-run outside check of clients' records.

**Showed.** An operator held all changes at `commit`. One `INSERT` whose NULL cleared a value then made queries of its table fail for as long as the hold lasted.

**Cause.** [Queries wait for such a write](an-insert-with-a-null-appeared-after-its-503.md) while it is staged, but its procedure could be stopped like any correction.

**Fix.** The order says that it is a write, and after its first step no hold or suspension stops it.

**Test.** `FailedClearingTest.noHoldKeepsItsQueriesWaiting`. `aQueryWaitsForAnInsertThatMayStillCommit` had used such a hold, and now pauses the coordinators. A second reader found its first replacement weaker, since the owner had always heard of the commit. It now covers both cases.

**What it broke.** One script of `tallow check overlaps` relied on such a hold, and could no longer run on real processes.
Sweeping a time limit across the `INSERT` was tried in its place, and so was stalling the disks after the commit, which stalled the query too. Both missed the planted fault in the simulator.
The script now pauses the owners, the gateway and the coordinators in turn. It catches that fault in the simulator, and did so in three of three runs on real processes.
