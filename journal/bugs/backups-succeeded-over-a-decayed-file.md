# Backups succeeded over a decayed file

**Found** in the project's own records. A shared file that was damaged under the same size and time of change went unread for up to 30 days. Every backup in that time succeeded, and none could be restored.

**Cause.** Regions remembered which files they had compared, to spare reads.

**Fix.** Each backup compares every shared file again, as 0.4.0 did. An incremental backup thus reads all of its data from both the cluster and the folder.

**Test.** `BackupsTest.everyBackupMendsAnObjectThatHasDecayedInSilence`. It replaces a test that required the damage to go unnoticed.
