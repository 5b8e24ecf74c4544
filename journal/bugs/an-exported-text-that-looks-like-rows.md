# An exported text looks like rows

**Found by** a model-run outside test of the clients.

**How it showed.** A table without a time held an address of two lines, with a comma in the second. The import of its export stopped with "a quoted cell runs on over lines that look like rows".

**Cause,** from reading. Without a time, `HiddenRows.isDated` counts cells, but `TextCell.needsGuard` guards only lines that start with a time.

**Fix.** The export guards every text that has both a line break and a comma.

**Test.** `ImportExportTest.aTextOfTwoLinesInATableWithoutATimeImportsAgain`.
