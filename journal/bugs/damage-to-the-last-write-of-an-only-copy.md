# Damage to the last write of an only copy passed for a tear

Known from the docs, and left by [the fix for a lost sector](a-lost-sector-that-passed-for-a-torn-write.md).

**How it showed.** `--role all` was killed right after an acknowledged write, and one bit of that write was flipped. The query after the restart gave 200 without the row.
The same with a `CREATE VIEW` in the coordinator's log gave "does not exist".

**Cause.** A flaw at a log's end is a torn write unless something later says that it was synced. The disk node's marks came up to a second later, and a lone coordinator's stamps up to two.
Replicas make up for that, and an only copy has none.

**Fix.** A writer tells a disk node that it holds the only copy, which then syncs a mark before it acknowledges. A lone coordinator syncs the term and index of what it has committed
to another file before applying it. A start begins a later term, so an entry of a later term at or below that index shows the loss, also at every further start.
Both cases now give an error on real processes.

**What failed.** The refusal first advised deleting the mark. A tester of the fix showed that column ids were then used again, so a new column gave a lost one's values, and a later write was lost.
The way on is now `accept-loss`, which skips the lost ids.

**Tests.** `LogStorageTest.damageToTheLastWriteBeforeAStopIsNoticed` and `noZeroedSectorShortensAnOnlyCopyThatStoppedAtOnce`; `RatisConsensusTest.aSingleMemberRefusesALogThatLostAConfirmedEnd`.

Two older tests were replaced. `aSingleMemberStartsAfterItsLastWriteWasTorn` tore an acknowledged entry, which is this very loss; it now also puts back the mark that a real tear would leave.
`aFileThatIsWrittenOverGivesOnlyItsNewEntries` assumed that the journal never needs a new file late in its run, which the slower writes changed for 5 of 80 seeds.
It now writes on until a file is reused, and no longer takes a fresh file that has filled for a reused one.

**Cost.** A second sync for each group of writes with one copy, and for each group of a lone coordinator's entries. Clusters with more copies and three coordinators do no more work.
A disk node of 0.3.0 ignores the hint.
