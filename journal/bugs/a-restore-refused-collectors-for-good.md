# A restore refused collectors' lines for good

**Found by** an outside test. While `restore --all` ran, each line for a database with `auto_create = false` got a 400, and so did a backlog that was past the database's default TTL.

**Cause.** The database appears at once and its tables at the end, and gateways did not know why they were missing. Other lines got their 503 only because the request to make their table queued behind the restore. A backup meanwhile held the database, empty.

**Fix.** From cluster version 7 on, the catalog marks such a database. Writes and statements that name its tables get a 503, once the leader has confirmed the mark. Backups leave it out at any version.

**Test.** `ArchiveFoldersTest.aDatabaseThatIsBeingRestoredGivesWritersA503AndIsInNoBackup`.
