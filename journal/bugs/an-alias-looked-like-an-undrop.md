# A backup that began again never ended under a leader of 0.3.0

**Found by** a model-run outside test of recent fixes to backups.

**How it showed.** At cluster version 3, a backup began again after a blackout and copied some tables. Then a coordinator of 0.3.0
led, and the backup stayed at `write_schemas` with no error until the new release led again.

**Cause.** Such a backup files its regions under aliases, which are random 63-bit numbers. The note of a table's copy named the least
alias as its oldest region. 0.3.0 took the table's lower region ids for an `UNDROP`, found nothing to copy, and repeated the step.

**Fix.** The note names the least id of the table's regions. Writing 0 would also end the loop, but would hide a real `UNDROP` from 0.3.0.

**Test.** `BackupsUnderChangeTest.theNotesOfABackupThatBeganAgainNameRealRegions`, which failed before the fix. It checks the notes,
since the simulator does not run the code of 0.3.0.
