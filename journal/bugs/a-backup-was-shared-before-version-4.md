# A backup was shared before version 4

**Found** by a model's reading of [an earlier fix](a-copy-went-on-with-its-originals-backup.md), and reproduced on real processes.

**How it showed.** A cluster that had not turned on version 4 was copied in the middle of a backup. The original's backup succeeded with a row that only the copy had.

**Cause.** A backup began again under a new id only from version 4 on. Before that, both clusters wrote the same notes.

**Fix.** It begins again at every version. The step is one that 0.3.0 knows, and the first id is a hint that it may drop.
A first backup whose first try has claimed the folder joins it: the original may still use that claim, and at version 2 a second claim is refused.
Its notes stay out of the folder `parts`, which a cluster at version 2 writes for 0.2.0.

**Checked** once with 0.3.0 on real processes: it restores such a backup, and adds to and prunes its folder.

**Limit.** A copy whose leader runs 0.3.0 knows nothing of this.

**Tests.** `CopiedBackupTest.norDoesItBeforeVersionFour` failed before the fix. `RebootedCoordinatorsTest.aBackupEndsAfterABlackout` runs at versions 2, 3 and 4.
