# A restore stopped every leader

**Found by** a model-run outside test of backups and upgrades.

**How it showed.** A cluster at version 4 restored a backup of version 5. Its leader then gave up its term every second, also after restarts.

**Cause.** A step's change threw while it was applied. That ends the term, and the next term ran the same step.

**Fix.** `OutcomeCheck` refuses such an outcome before any of it is applied, so the restore rolls back. `FaultySteps` fails a step that has ended two terms for any other reason. A server that 0.5.0 had left in the loop recovered 3 s after its upgrade.

**Test.** `UpgradeTest.aBackupThatNeedsALaterVersionIsRefusedAndStopsNoLeader`
