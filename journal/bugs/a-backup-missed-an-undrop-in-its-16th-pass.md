# A backup missed an UNDROP in its 16th pass

**Found** by a model-run outside test, by reading.

**How it showed.** In the simulator, a table was dropped and brought back in each pass of a backup. After the 16th the backup succeeded without it.

**Cause.** A job that could make no more passes took its last one as it was. Tables that had been dropped long before the backup used up passes too.

**Fix.** That backup fails, as the docs say. From the second pass on, the `UNDROP` of a table that was dropped before the backup began repeats nothing.
That of a table which is younger than the backup still does, since old rows may have moved into it.

**Tests.** `BackupsUnderChangeTest.aBackupFailsIfATableComesBackInItsSixteenthPass` and `tablesThatWereDroppedBeforeABackupDoNotUseUpItsPasses`. Both failed before the fix.
