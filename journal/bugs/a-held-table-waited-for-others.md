# A held table waited for a backup or an operator

**Found by** a model-run outside test of backups and schema changes.

**How it showed.** Queries got 503s while a new constraint waited for a slow backup, or while an operator held its rollback.

**Cause.** Both waits came while the table was held.

**Fix.** A block waits for backups before its hold, and no operator's hold stops a rollback that has tables to release.

**Test.** `BlockCommitTest.aHeldRollbackHoldsNoTable`. Only the outside test's script covers the backup.
