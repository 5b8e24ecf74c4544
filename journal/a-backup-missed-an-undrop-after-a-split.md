# A backup missed a table that had split and was brought back

**Found by** a model-run outside test of the fix for backups under schema changes.

**How it showed.** A table split during a backup, was dropped, and was undropped during a later last pass. The backup succeeded without it.

**Cause.** That pass knew old rows by their regions' ids, and a split gives new ones.

**Fix.** `UNDROP` tells the running cuts. One that began while the table was away makes another pass.

**Test.** `BackupsUnderChangeTest.aTableThatHasSplitAndComesBackInALaterPassIsInTheBackup`. Its case of a drop failed before the fix. That of a truncation passed, though the outside test showed both.

**Cost.** Any such `UNDROP` costs a pass, also that of a table which is younger than the backup.
