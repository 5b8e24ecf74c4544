# A commit overwrote an acknowledged write

**Found by** a model-run outside test of schema changes.

**How it showed.** A migration widened and divided a column. In about half of the races, a collector's new value gave way to one made from the old value.

**Cause.** The block compared its rows before it held the table.

**Fix.** It holds the table first.

**Test.** `BlockCommitTest.aWriteBeforeTheCommitIsAConflictAndIsKept`
