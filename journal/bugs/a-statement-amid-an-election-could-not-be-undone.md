# A statement amid an election could not be undone

**Found** by the author of [the commit wait](../the-order-of-writes.md), and listed as a known issue. `restore --before` refused such a statement.

**Cause.** A new leader has no checkpoint until every owner has promised to time its writes, which takes a few round trips. A statement that has waited for the election arrives just then.

**Fix.** While the archive runs and has no cut, a tenant's steps before the commit wait for one, for 500 ms at most. Once that time has passed, nothing waits until there has been a cut again.

**Cost.** With the archive running, statements are up to 500 ms later after an election or a storage node's start. So are writes that add a table or a column. They pay it all, and gain nothing, if an owner has died with the leader.

**What is left.** A silent owner may still acknowledge writes that bear no time, so no cut through its log is known to be right. A longer wait would stop all statements for a whole failover. And a step that is already calling other nodes when a storage node starts goes on to its commit.
In both cases the refusal names the nearest moments, and the one before is exact.

**Test.** `CheckpointOrderTest.aStatementAmidAnElectionCanBeUndone`. `whileAnOwnerLacksTheLeadersTimeOnlyAStatementsMomentIsRefused` shows what is left.
