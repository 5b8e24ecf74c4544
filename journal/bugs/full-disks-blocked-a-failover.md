# Full disks blocked a failover, and so the drop that would free them

**Found by** a model-run outside test of the core.

**How it showed.** Writes filled three disks, one a little later than the others. After a restart no query was served, and `DROP TABLE` never finished.

**Cause.** The last entries had reached only the roomiest disk. Sealing the log needs them on two (S12), and the others refused all log entries.

**Fix.** A copy that a failover waits for may use the reserve, as a flush may. Dropping the entries was not an option: a disk that was rolled back makes an acknowledged entry look the same.

**Test.** `FullDisksTest.aLogThatOnlyOneDiskHadRoomForIsSealedAfterARestart` fails without the fix.

**Limit.** A disk that lacks more of the log than its reserve holds still cannot take the copy.
