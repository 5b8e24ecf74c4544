# An accepted loss purged an undropped table

**Found by** an outside test of earlier leads. The older folder was from between a `DROP TABLE` and its `UNDROP`. Seconds after the acceptance, the table was purged with all its rows.

**Cause.** The old drop was judged by the present time.

**Fix.** The salvage marks every dropped table, and such a table stays until it is purged. Starting its window again would have left an operator one hour to notice, and would have missed a lost raise of the window.

**Test.** `SalvageTest.rowsWhoseUndropWasLostStayUntilTheyArePurged`.
