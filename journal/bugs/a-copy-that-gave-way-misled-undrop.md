# Copies that gave way misled UNDROP

**Found by** a model-run outside test of [the fix that caused it](reloads-filled-the-catalog-with-copies.md).

**How it showed.** A table was emptied in a transaction, and 60 others were then reloaded once each. Its only copy was gone after 9 s, though it was listed for an hour.
In a second run, new tables filled the catalog after 40 reloads of one table. Ten more reloads kept no copy, and `UNDROP` gave the rows of the last one that had, without a word.

**Cause.** Among the tables' latest copies, the newest came first. And the gateway did not tell the leader of a copy that it had failed to stage, while old copies gave way only to one that was staged.

**Fix.** A table's latest copy gives way only to its own next one, and a first copy needs room beside all of those. A table's copies go strictly from the oldest, so repeated `UNDROP`s skip none of those that stay.
Earlier copies also give way to a staged table. A block names each copy that had no room, and the leader refuses its commit if anything older is kept under the table's name.

| Option | Why not |
|---|---|
| Remove the older copies when the new one has no room | It loses a listed copy, and a kept truncation would still pass for the last `DELETE`. |
| Commit, and mark the older rows so that `UNDROP` refuses them | Those rows would be listed and out of reach. |
| Revert to a refusal whenever a copy has no room | A frequent reload would fill the catalog by itself again. |

**What stays open.** A reload is refused if present tables and latest copies fill the catalog, since the new copy is staged before the old one goes. Earlier copies do not give way to `CREATE TABLE`: the test made 72 wide tables, against 91 on 0.6.0. No fix of these was tried, for lack of time.

**Tests.** In `CatalogSizeTest`, these failed before the fix: `otherTablesReloadsDoNotPushOutATablesOnlyCopy`, `earlierCopiesGiveWayToANewOneInAFullCatalog`, `aReloadWithoutRoomForItsCopyIsRefusedIfUndropWouldGiveOlderRows` and `amongKeptTablesThatFillTheirRoomACopyOnlyReplacesAnother`.
`aReloadIsNeverRefused` and `earlierCopiesGiveWayToANewTable` are expected to fail.
