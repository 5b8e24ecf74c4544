# A migration always conflicted while rows expired

**Found** by a model-run outside test of fixes. A block that filled a new column got `40001` ten times of ten, with no other client.

**Cause.** A block reads its rows twice, and took one that had expired in between for a deleted one.

**Fix.** In a table without a materialized view, such a row counts as changed just before it expired.

**Test.** `ExpiryBoundariesTest.aMigrationFillsANewColumnWhileItsRowsExpire`.
