# A backup held a new column without an earlier one

**Found** by reading, and repeated in the simulator.

**Cause.** In a last pass, each table kept the columns that it had when it was copied.

**Fix.** When a copy takes in new columns, so do the other tables of the pass.

**Test.** `BackupsUnderChangeTest.aNewColumnIsInTheBackupOnlyWithTheEarlierOnes`.
