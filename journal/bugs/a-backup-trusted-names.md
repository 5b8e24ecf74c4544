# An incremental backup trusted the names of files

**Found** by a model-run outside test of the operator's tools. After a return to a cold copy of the cluster, a backup succeeded with other rows than the database had. Beside an object cut to 0 bytes, backups succeeded until `--keep` had deleted the last that restored.

**Cause.** An object was skipped if a file had its name. A cluster that goes back gives old names to new bytes.

**Fix.** The storage node reads both and compares them, once for each backup. It replaces a missing or damaged file. A sound file with other bytes may be an earlier backup's, so the backup fails.
Comparing sizes or stored checksums would be cheaper, and would miss a flipped bit.

**Cost.** Every backup reads its whole size from the cluster's disks and from the folder or bucket. It was not timed.

**Left.** If a file is damaged and the cluster has also gone back, its replacement has other rows than an earlier backup meant.

**Test.** `BackupsTest.aLaterBackupMendsADamagedObjectAndRefusesAnotherUnderItsName`.
