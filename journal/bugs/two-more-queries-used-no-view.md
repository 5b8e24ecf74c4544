# Two more queries used no view

**Found by** a model-run outside test of [the fix before](a-filter-used-no-view.md). Release 0.6.0 had the second bug too.

**Showed.** Each read 36,000 rows where a materialized view held the answer in 10: a time-weighted aggregate over a grouped subquery with a `FILTER`, and any `HAVING` on groups of whole series.

**Cause.** The subquery also asked whether each group had a stale marker. A view stores that flag in another form, or not at all if it cannot be true. A `HAVING` runs on the storage nodes as a step over whole series, and such a scan tried no rollup.

**Fix.** Queries and views get the flag from one function. A scan whose steps only filter groups now tries a view.

**Cost.** Rows give a few series at a time, and a view gives all groups at once. So the view is read in an account of its own, and the rows are read after all if that fails. Stored minutes still serve no such scan, since every large `HAVING` would then risk that wasted try.

**Tests.** `StaleMarkersTest.aWeighedSubqueryIsAnsweredFromAView` and `aHavingIsAnsweredFromAView`, and `RollupTest.aTestOfGroupsReadsTheRowsWhereAllGroupsDoNotFit`.
