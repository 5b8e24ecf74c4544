# Late requests to a backup folder, and what failed backups left

**Found** by reading, while [a late rollback](a-cancelled-backup-deleted-a-finished-one.md) was fixed. All three then showed in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| A table is dropped, `--keep` deletes its objects, `UNDROP` brings it back and the next backup succeeds. A delete that arrives only now ruins that backup. | The objects came back under their old names | Such a region is filed under an alias, made of its table's id and count of truncations. A restore takes any id, so the format is the same. |
| A cancelled backup's header arrives late and is listed. On a server that ignores conditions it could replace the next one's. | The rollback retired a number only if it saw the header | A backup notes the number before it sends the header. The rollback retires that number, and readers pass over a header whose own backup retired it. |
| A failed backup's objects stayed for good | Pruning deleted only what an expired header named | It also deletes what was in the folder before its backup began, if no kept one names it. Such an object never comes back. |

Keeping a dropped table's objects while `UNDROP` is possible was weighed. It needs no new message, but `--keep` would no longer free what it says.
A deposed leader also pruned by its own N after later backups. It now prunes only while its backup is the latest.

**Cost.** A table that came back is copied anew. So, once, is one that has been truncated twice or more, which the catalog cannot tell from it. With `--keep`, a backup first lists the folder's objects. None of this was timed.

**Left.** Aliases need cluster version 4. Without `--keep` nothing is deleted. Release 0.3.0 lists a late header.

**Tests.** `BackupsTest`: `pruningThatArrivesLateDeletesNothingOfATableThatCameBack`, `aCancelledBackupsHeaderThatArrivesLateCountsForNothing` and `keepDeletesTheObjectsOfABackupThatFailed`.
