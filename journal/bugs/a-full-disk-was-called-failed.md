# A full disk was called failed

**Found by** a review of the tests that had changed. `FullDisksTest` had come to accept "is full" or "failed" as the reason for a failover's wait, and failed once it demanded the first again.

**How it showed.** A disk without any room fails its writes. `system.procedures` and `system.nodes` then said "the disk has failed", which tells an operator to replace it, and not to free space.

**Cause.** The message asked only whether the last write had failed. The metric for a broken disk already asked whether it had room too.

**Fix.** Both use `DiskCondition.isBroken`.

**Tests.** `FullDisksTest.aFailoverThatWaitsForRoomNamesTheFullDiskAndEndsOnceItHasSome` demands each message in its own case.

The same review found four more tests that had become weaker. None of these hid a bug.

| Test | Now |
|---|---|
| `BusyNodesTest` had no bound on openings at once | A slow node opens at most a quarter of its regions at once, and one more only for each that it has opened. It fails without `MoveBudget`'s limits. |
| Skipped ids were asserted only for one coordinator | `SkippedIdsTest` has a group of three too |
| No test restarted a member soon after another's stop | `RatisConsensusTest.aMemberRestartsSoonAfterAnotherHasStopped` does, once the early pact stands |
| `MovesEndTest` missed its planted faults | [It catches both](../do-moves-come-to-an-end.md) |
