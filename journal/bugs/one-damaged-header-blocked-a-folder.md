# One damaged header blocked a folder of backups

**Found** by a model-run outside test of the operator's tools. One bad bit in the oldest header failed `tallow backups` and `restore --all` of a sound backup, and silently stopped `--keep`.

**Cause.** Listing and pruning read every header, and stopped at the first error.

**Fix.** A file that is missing or fails its checksum is told apart from one that cannot be read just now. The list has an entry without databases for such a backup: leaving it out would make a restore of the latest take an older one.
`--keep` does not count it, and deletes it in its turn. A new backup checks its scope against the latest sound header.

**Cost.** Objects that only a damaged backup named stay in the folder.

**Test.** `BackupsTest.aDamagedHeaderCostsOnlyItsOwnBackup`.
