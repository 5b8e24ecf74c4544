# A moment amid a restore had its database, empty

**Found by** an outside test, which lost a site while it restored. Another found that a backup in a subfolder made every later `archive start` fail.

**Cause.** A checkpoint took all databases of the catalog. `start` demanded an otherwise empty folder even of an archive.

**Fix.** Checkpoints leave out the databases that a restore has yet to fill, and their tokens. Only a folder that is no archive yet must be empty, and `lost+found` does not count.

**Test.** `ArchiveFoldersTest`.
