# A cancelled backup deleted a finished one

**Found** by a model-run outside test of the operator's tools, in two ways: one folder spelled as `./backups` and `backups`, and a clean-up that S3 got after the next backup had ended. With `--keep 1` no backup was left.

**Cause.** A rollback deleted the header with the next number, whoever had written it. The folder's lock compared text.

**Fix.** A header's edition begins with its backup's id, and a rollback deletes only such a header. Reading before deleting is not enough, since the delete can still arrive late. So a rollback deletes only under names
that nobody will use again: it retires the header's number first, in `data/retired/`, and leaves objects, whose names the next try shares.

The lock ignores dots and slashes. It cannot see links or mounts, so a header is written only if absent, and a backup fails if another has ended since it began, for that one's `--keep` may have taken objects that it counted on.
One lock for all folders was weighed: a suspended backup would stop every other.

**Cost.** A failed first backup keeps its objects until the folder is deleted. At cluster version 2, which names no cluster in the folder, that folder must be emptied by hand.

**Left.** A late delete by `--keep` was [fixed afterwards](late-requests-to-a-backup-folder.md).

**Tests.** `BackupsTest.aBackupThatAnotherOvertakesUnderASecondNameSpoilsNothing` and `aCleanUpThatIsRepeatedLateDeletesNothingOfTheNextBackup`.
