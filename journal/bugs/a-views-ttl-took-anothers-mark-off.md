# A view's TTL took another change's mark off

**Found by** a model-run outside test of schema changes.

**How it showed.** Beside a drop of the view's table, it stopped the leader. Beside a block, it left the block's column without its rows.

**Cause.** The statement locked the view's name, but marked and changed the view's table.

**Fix.** It locks the database, and the leader refuses any mark without its lock. A block that has lost its hold takes it again, which finished one that 0.5.0 had left stuck.

**Test.** `BlockCommitTest.aViewsNewTtlAndAChangeToItsTableBothEnd`
