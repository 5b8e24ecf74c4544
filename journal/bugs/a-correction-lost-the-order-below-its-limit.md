# A correction lost the order below its LIMIT

**Found by** a model-run outside test.

**Showed.** `SELECT DISTINCT ON (turbine) ... ORDER BY turbine DESC, time DESC LIMIT 2` chose the rows 43 and 53, and a `DELETE` with that subquery removed 13 and 23. A `LIMIT` over a sorted `WITH` query or view did the same. 0.5.1 and 0.6.0 have it.

**Cause.** A correction must choose the same rows when it reads again, so `OrderedLimits` sorts each `LIMIT` that has no order of its own. It sorted ascending by the used columns, even where the rows arrived sorted.

**Fix.** `ArrivalOrder` finds the order that the rows have from the sorts below, through filters, joins, windows, `UNION ALL` and shared `WITH` queries. The `LIMIT` sorts by that, and the used columns only break ties.
Leaving such a `LIMIT` alone would have been shorter, but ties and joins would then let two readings differ.

**Test.** `CorrectedLimitsTest` compares `UPDATE` and `DELETE` with `SELECT` for twelve shapes. It failed before.
