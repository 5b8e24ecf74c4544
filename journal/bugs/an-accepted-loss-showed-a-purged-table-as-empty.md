# An accepted loss showed a purged table as empty

**Found by** an outside test of the operator's tools. The older folder was from before the table's first flush, and the table had been purged since. It read as empty, so nobody would take it from a backup.

**Cause.** Such a table has no file and a trimmed log, just like one that never had a row.

**Fix.** Disk nodes record [which regions exist](../eras.md#empty-or-purged), and a table that is on no such roster is refused.

**Test.** `SalvageTest.aTableThatWasPurgedBeforeItsFirstFlushIsRefused`.
