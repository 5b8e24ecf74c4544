# An empty `--at` restored the latest moment

**Found by** an outside test, with an unset shell variable. The restore had the `DELETE` that it was to undo.

**Cause.** An empty parameter counts as absent, because some collectors send all that they know of.

**Fix.** Backups, restores and the archive's commands refuse an empty value.

**Test.** `S3ArchiveTest.aSiteHandsOverAndTheNextServesFromTheBucket`.
