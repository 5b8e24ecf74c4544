# A restored database was unreadable after a restart

**Found** by restarting a server that had restored a backup of one checkpoint. Its log said that the disk lacked objects whose files were there. Dozens of restores had been checked row by row before, all without a restart.

**Cause.** A checkpoint names the objects that it makes from 2^61 upwards, so that no owner can take the same name. That is 19 digits. A disk node lists only file names with up to 18, so it served the objects until it next read its folder.

**Fix.** The names start at 2^58. A wider pattern would not have done, since 0.5.1 restores these backups too. A disk node also refuses to store an object that it could not list, so the same mistake now fails at once.

**Test.** `WholeBackupTest.restoredRowsOutliveARestartOfEveryNode`.
