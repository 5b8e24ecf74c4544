# Reloads filled the catalog with copies

**Found by** a model-run outside test of [the fix that caused it](a-delete-of-all-rows-in-a-block-is-final.md).

**How it showed.** A job ran `BEGIN; DELETE FROM t; INSERT ...; COMMIT` in a loop, on a table with 64 regions and a server of 1 GB. Commit 468 was refused with "the catalog is full". Release 0.6.0 keeps no copies, and refuses none.

**Cause.** Each commit kept a copy for the whole undrop window, and was refused without room for it, as a `TRUNCATE` is.

**Fix.** A kept table records that it is such a copy, and copies give way (`KeptCopies`). At each commit that brings one, the leader keeps each table's latest copy if it fits beside the dropped and truncated tables. Earlier copies stay within a quarter of the room for kept tables, and the table with the most loses its oldest first.
If even the staged table is refused for a limit, the gateway commits without it. Dropped and truncated tables never go early. [A later fix](a-copy-that-gave-way-misled-undrop.md) narrowed both rules.

| Option | Why not |
|---|---|
| Only commit without the copy when there is no room | The latest reload is the one that a user wants to undo. The old copies would also keep every `TRUNCATE` refused. |
| Keep one copy for each table | A second bad reload would destroy the good rows, however much room there is. |
| Remove the database's oldest copy | A busy job would push out the only copy of a table that someone had emptied by mistake. |
| Give the copy one region | It only puts the refusal off, and a plain `UNDROP` would leave the table with one region. |

**Cost.** A copy may go before the `kept_until` that `system.dropped_tables` shows. In a full catalog the `DELETE` is final, as in 0.6.0.

**Tests.** `CatalogSizeTest.reloadsInTransactionsAreNeverRefusedAndTheirOldestCopiesGiveWay` failed at reload 28 before the fix, and both cases of `aReloadCommitsWithoutItsCopyIfTheCatalogIsFull` failed.
