# A backup held a new column without an earlier one

**Found** by reading, and repeated in the simulator.

**Cause.** In a last pass, each table kept the columns that it had when it was copied.

**First fix.** When a copy took in new columns, so did the other tables of the pass. A pass cannot take in an earlier `DROP COLUMN` in that way, so such a pass was repeated, but only eight times: every `UPDATE` counts as another change, and steady new fields beside steady updates would have left no backup at all.

**Fix.** The pass keeps the schemas of its cut, and takes in nothing. The ids of later fields are reserved, so that no column of the restored table shows their cells. A later tag cannot be left out, since rows that differ only in it would share a key, so it repeats the pass.

**Test.** `BackupsUnderChangeTest.aNewColumnIsInTheBackupOnlyWithTheEarlierOnes` and the three tests after it.
