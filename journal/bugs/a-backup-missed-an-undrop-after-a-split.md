# A backup missed a table that had split and was brought back

**Found by** a model-run outside test of the fix for backups under schema changes.

**How it showed.** A table split during a backup, was dropped, and was undropped during a later last pass. The backup succeeded without it.

**Cause.** That pass knew old rows by their regions' ids, and a split gives new ones.

**Fix.** `UNDROP` tells the running cuts. One that began while the table was away makes another pass.

**Test.** `BackupsUnderChangeTest.aTableThatHasSplitAndComesBackInALaterPassIsInTheBackup`. A drop and a truncation both fail without the fix.
The truncation does so only if the pass has already copied the empty table. The first version of the test brought it back sooner, which ends the pass anyway.

**Cost.** Any such `UNDROP` costs a pass, also that of a table which is younger than the backup.
