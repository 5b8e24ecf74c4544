# A backup deleted its neighbours

**Found** by a model-run outside test of the operator's tools. After a cancelled first backup to a share, the next one there deleted `backup-monday/` and `backup-notes.txt`.

**Cause.** A folder that named the cluster was no longer checked for being empty. Anything called `backup-*` passed for an abandoned mark, and deleting a file also deleted folders. A rollback deleted all of `data/`, whoever had put things there.

**Fix.** A mark is an empty file with a mark's exact name. A folder without a complete backup is refused if it holds anything else of a stranger's, and the message names it. Deleting a file never descends, and no rollback deletes `data/`.
The name alone would not do: `backup-2027` is a valid mark's name.

**Test.** `BackupsTest.whatOthersPutIntoAClaimedFolderIsNotDeleted`.
