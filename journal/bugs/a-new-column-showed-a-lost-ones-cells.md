# A new column showed a lost one's cells

**Found** as a lead by a model-run outside test of the operator's tools, and then reproduced.

**How it showed.** A column was added and written, and the lone coordinator went back to an older folder with `accept-loss`. The next column that was added had the lost one's values in old rows.

**Cause.** The log still held those cells, under a column id that the older folder gave out again.

**Fix.** `HistorySkipped` gives every table a version far ahead, and leaves out column ids: a sixteenth as many as indexes, so at least 62,500.
A fixed number would repeat itself when the same older folder is accepted twice. As many as indexes would soon overflow the ids of a join.

**Test.** `AcceptedLossTest.aNewColumnShowsNoCellsOfALostOne`.
