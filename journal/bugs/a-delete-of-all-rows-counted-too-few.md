# A DELETE of all rows counted too few

**Found by** a model-run outside test that checked clients' histories.

**Showed.** Beside a collector, 113 of 489 rows were removed and counted by no `DELETE`.

**Cause.** The gateway counted by a query, and the leader truncated later.

**Fix.** `EmptyTable` holds the table just before its commit. The owners stage a deletion of all rows, which counts them, and discard it.

**Test.** `EmptyingTest`.

**Rejected.** Counting the removed regions after the commit needs no hold, but they are gone at once if `undrop_window` is zero.

**Cost.** The table's requests wait for a flush and the count. After 20 s the statement fails without a trace.
