# A delete made a merged row a duplicate

**Found by** a model-run outside test of the core.

**Showed.** An open transaction merged into a row without naming one of its unique columns. Another client deleted the row. The commit stored it anew, with a default that broke `UNIQUE`.

**Cause.** The check had seen the stored value. A constant default needs no lookup, so the block did not rely on the row's existence, and a `DELETE` takes no turn.

**Fix.** Such rows are looked up, and the commit compares those that were found.

**Test.** `LocksTest.aDeleteCannotTurnAMergedRowIntoADuplicate`.
