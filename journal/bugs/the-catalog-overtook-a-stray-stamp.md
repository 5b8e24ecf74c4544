# The catalog overtook a stray stamp

**Found by** an outside test. A node had heard a stamp from a copy of the cluster. A backup at exactly that index, and the archive's moments before it, lacked 100 of 200 rows.

**Cause.** The stamp was compared with the catalog's index only after the checkpoint, when the index had reached it.

**Fix.** The leader compares them as it cuts, since the writers' promises have brought their stamps by then. A backup is refused, and the archive has no moment until the catalog has passed the stamp.

**Test.** `ArchiveMishapsTest.aStrayStampThatTheCatalogOvertakesLeavesNoMomentWithoutItsRows` and `backupsAreRefusedUntilTheCatalogHasPassedAStrayStamp`.
