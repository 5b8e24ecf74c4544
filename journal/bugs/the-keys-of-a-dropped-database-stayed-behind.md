# The keys of a dropped database stayed behind

**Found** by the author of [the earlier fix](a-keyed-statement-ran-again-at-the-next-site.md). After a hand-over, a repeated `CREATE DATABASE` brought back a database that had been dropped.

**Cause.** A restore took keys only with the database in which they were used. But a client of all databases outlives a drop, and so do its keys. The check for a change that only adds also looked only in the present database.

**The same mistake elsewhere.** Once the new site had a database of that name again, a repeated `DROP DATABASE`, `TRUNCATE`, `INSERT` or `ADD COLUMN` could run in it. A repeated `CREATE DATABASE` also ran if the new site had dropped the database itself.

**Fix.** A checkpoint gives all its keys. Those of dropped databases are filed without an heir, so that they count only for clients of all databases, and they move on with each later hand-over. One rule, `runsInNewDatabase`, now says which repeats run again after a drop, at either site.
A restore of one database takes the keys of its earlier namesakes, and `--all` takes all. The keys are worked out as the archive is read, so this holds for archives of 0.6.0 too.

**Test.** `HandOverTest.keysOutliveTheirDatabaseThroughTwoHandOvers` and `aKeyedCreationDoesNotBringBackADatabaseThatTheNextSiteHasDropped`.
