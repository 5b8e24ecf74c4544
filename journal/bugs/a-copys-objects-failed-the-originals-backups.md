# A copy's objects failed the original's backups

**Found** by a model's reading of [an earlier fix](a-copy-went-on-with-its-originals-backup.md), and reproduced on real processes.

**How it showed.** A copy of a cluster began a running backup again before its original had ended it. The original's then failed: `regions/4/2-1 differs from the cluster's object of that name`.

**Cause.** An object's name is its region, epoch and number. Both clusters count on from the same ones.

**Fix.** A backup that begins again files each region under an id that it derives from its own. Restores take those ids from the backup, as they do after an `UNDROP`.
It prunes nothing, since it does not name the objects that the next backup shares. Once complete, it deletes its first try's `adding-` mark, which used to stay.

A storage node of 0.3.0 would ignore that id, and the backup would name files that are not there. So the backup fails before it asks one.

**First try.** It checked the node's release only for the backup's own requests. A `DROP` that waits for a last pass sends them too, and now gives the pass up.

**Cost.** After a blackout a running backup writes a full copy, which stays until `--keep` reaches it. The first try's notes stay, and so does its mark if the second fails or begins again too. Neither stops a later backup.

**Tests.** `CopiedBackupTest.theCopysObjectsFailNoBackupOfTheOriginal`, `BackupsUnderChangeTest.aPassOfABackupThatBeganAgainAsksNothingOfAnOlderOwner`, and in `RebootedCoordinatorsTest`,
`aBackupThatBeganAgainSharesNoObjectAndTheNextPrunesIt` and `aBackupThatBeginsAgainFailsOnAnOlderStorageNode`. Each failed before its fix.
