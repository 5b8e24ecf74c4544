# Frequent reloads fill the catalog

**Found** by a tester of [the copy for `UNDROP`](a-delete-of-all-rows-in-a-block-is-final.md). It is still open.

**How it shows.** A job reloads a table with `BEGIN; DELETE FROM t; INSERT ...; COMMIT`. With 64 regions and a server of 1 GB, the 468th reload within the undrop window was refused. A table with one region passed 3,701. 0.6.0 keeps no copy, and refuses none.

**Cause.** Each commit keeps a table for the window, and each kept table takes room in the catalog.

**Why no fix is whole.** Any of the reloads in a window may be the mistake that must be undone, so each needs its copy. A finite catalog therefore has a rate of reloads at which it must refuse one, or lose rows that it has promised to keep.
`TRUNCATE`, and the same `DELETE` outside a transaction, are refused at that point too. None of these was built:

| Way | Why not |
|---|---|
| Commit without a copy, or free the oldest | Rows are lost without notice. In the first case, `UNDROP` would even bring back those of an earlier reload. |
| One region for the copy | A default table gains nothing, and any other would come back from `UNDROP` with fewer regions than it was given |
| Undo the copy | Every such `DELETE` would be final again, which is worse than a refusal that changes nothing |

`DELETE FROM t WHERE true` keeps no copy.

**Test.** `CatalogSizeTest.reloadsInTransactionsAreNeverRefused` is expected to fail.
