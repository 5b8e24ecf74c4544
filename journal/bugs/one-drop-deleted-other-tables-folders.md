# One drop deleted other tables' folders

**Found** by a model-run outside test.

**How it showed.** `accept-loss` left several tables unreadable, since they were [split without notes](an-accepted-loss-deleted-a-splits-children.md). Dropping the first deleted the folders that held the rows of all.
The children of a split that the older folder knew as running went too, with its rollback.

**Cause.** All unclaimed folders were hidden regions of the first unreadable table, and nothing recorded that others needed them.

**Fix.** The salvage marks each region that lacks its rows, and each folder that lacks a table (`Region.Lack`). A table that is dropped or truncated passes such folders on to another that lacks rows.
This happens as the change is applied, so it covers every statement that removes a table. A split's rollback leaves marked children alone.

**Wrong turn.** A first version asked a region's folder for its manifest. A folder that no disk holds has none, so the very regions that were gone went unnoticed.

**Tests.** In `AcceptedLossTest`, `foldersWithoutNotesStayUntilTheLastUnreadableTableGoes` and `childrenWithoutNotesStayThoughTheirSplitRollsBack`.
