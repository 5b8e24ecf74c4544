# Millions of rows of one key stopped a region's flushes

**Found by** a model-run outside test of storage.

**How it showed.** One accepted write of 2.5 million lines without times made its region unflushable, also after a restart, and pinned the node's log.

**Cause.** A long series is collected in stretches, each cut at a median time. Rows that all have one time cannot be cut, so their addresses outgrew the memory for flushes.

**Fix.** At the cut, only the newest row of each set of fields is kept, since it replaces the others whole.

**Test.** `MemoryTest.millionsOfRowsOfOneKeyCanBeFlushed` failed before the fix.
