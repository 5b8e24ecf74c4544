# A backup held a new column without an earlier one

**Found** by reading, and repeated in the simulator.

**Cause.** In a last pass, each table kept the columns that it had when it was copied.

**Fix.** When a copy takes in new columns, so do the other tables of the pass.

A pass cannot take in an earlier `DROP COLUMN` in that way. So a pass that takes in a column after any other change is repeated.

**What remains.** From the ninth pass on, such a pass is kept (`aNewColumnIsInTheBackupOnlyWithAnEarlierDropThoughEveryPassHasBoth`). It has every row. Otherwise a backup under steady change would fail, or collectors' new fields would wait for it.
Repeating all 16 passes was tried, and passes that test. It was not kept: every `UPDATE` counts as another change, so steady new fields beside steady updates would leave no backup at all.

**Test.** `BackupsUnderChangeTest.aNewColumnIsInTheBackupOnlyWithTheEarlierOnes` and `aNewColumnIsInTheBackupOnlyWithAnEarlierDrop`.
