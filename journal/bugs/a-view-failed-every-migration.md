# A view failed every migration

**Found by** a model's review of recent fixes.

**How it showed.** A block that added a column and filled it got 40001 on every try, if the table had a materialized view and its rows kept expiring.

**Cause.** Any change to a row that had expired counted as one that the view would miss.

**Fix.** Only a change that a view would show counts.

**Test.** `ExpiryBoundariesTest.aMigrationFillsANewColumnWhileItsRowsExpire`, `BlockCommitTest.aSealedRowFailsNoBlockThatChangesNothingInItsView`.
