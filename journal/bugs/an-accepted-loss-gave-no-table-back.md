# An accepted loss gave no table back

**Found** by a model-run outside test of the operator's tools.

**How it showed.** After `accept-loss` on a folder that was a minute old, every region stayed `opening`, also those of tables that nobody had written to.

**Cause.** The older folder named log entries that had since been trimmed, and manifests that had since been replaced and deleted.

**Fix.** Before the skip, while it commits no manifest and gives no duties, the leader takes stock of every disk node (`Salvage`). It records the trims that it finds, and gives each region its newest manifest.
A manifest is the only object that is one frame, and it is stored after its objects. It may never have been committed, but it lists only acknowledged rows.

**Rejected.** Moving the replay up alone would drop the rows that were unflushed in the older folder. A lenient replay on the storage node would leave the seal waiting for the same entries.

**Cost.** One new request. The acceptance waits up to 30 s for a silent disk node, and reads each changed region's newest objects.

**What stays.** Logs of lost leases are not read. [A lost split](an-accepted-loss-deleted-a-splits-children.md) needed more.

**Tests.** `AcceptedLossTest.tablesKeepTheirRowsThoughTheirLogsAndManifestsAreGone` and `aLogIsReplayedFromWhereLostChangesTrimmedIt`.
