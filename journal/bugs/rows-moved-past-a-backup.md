# Rows moved past a backup

**Found** while [backups learned to catch up](../backups-that-catch-up.md), and listed as a limit. A model-run outside test showed it: 100 rows were inserted into a table that had been copied, their own was truncated, and the backup had them in neither.
By the code, a table that changed over 16 times could also come back with an empty column.

**Cause.** A table was copied again only for its own changes, and the limits ended in success.

**Fix.** A pass over all tables holds every row from before it if none of them lost anything meanwhile. `BackupPass` keeps a hash of their ids and versions, and the backup makes passes until one ends with the hash that it began with. After 16 it fails.
The hash covers all databases of the backup, since `INSERT ... SELECT` crosses them. The older limits now touch only tables made during the last pass.

**Cost.** One drop, truncation or rename costs another pass, which flushes again and copies only new objects. A backup beside tables that are dropped more often than a pass takes now fails, even if no row moved: the catalog cannot tell.
With `--all`, one tenant can cause that. The job has one more component, a hint.

`aBackupEndsThoughTablesNeverStopChanging` asked for success while, after a migration, each new table was dropped just after the next was made. Rows could travel along such a chain for ever, so that case now fails, and the test has the two halves apart.

**Tests.** `BackupsUnderChangeTest.rowsThatMoveToATableThatWasCopiedAreInTheBackup` and `aBackupFailsIfRowsNeverStopMoving`.

The passes [failed under ordinary changes](a-backup-failed-under-churn.md), and were replaced.
