# A block that was decided twice

**Found by** a model-run outside test of the procedures.

**Showed.** A block added a column `IF NOT EXISTS` and stored 42 in it. A collector added that column as a double before the commit, and the value read as 2.08e-322. Likewise a `DROP COLUMN IF EXISTS` that had found nothing dropped a column that a collector had filled since.

**Cause.** The commit applied the block's changes again as they were written, and so took another branch.

**Fix.** A block keeps each change as it was decided: without its condition, and without the actions that did nothing. A column that both add is then a conflict. A lone statement still goes as it was written. Values that were misread cannot be repaired.

**Test.** `DecidedOnceTest.aColumnThatBothAddIsAConflict` and `aDropThatFoundNothingSparesALaterColumn`.
