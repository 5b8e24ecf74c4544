# Groups by the microsecond merged events

**Found by** a model-run outside test of [the fix that made such groups](groups-and-sorts-disagreed-with-comparisons.md), before any release had it.

**Showed.** `INSERT ... SELECT DISTINCT ON (dev, time)` over a union dropped one of two events in a microsecond. A `DELETE` of duplicates by `GROUP BY` removed a distinct event of another series.

**Cause.** Keys stay exact only beside all tags of one table, and the binder sees no table through a union. The check of corrections looked for two times in a microsecond only within a series, though groups and windows pair rows across series.

**Fix.** A query whose rows are stored keeps its keys exact, as in 0.6.0. The check looks across series. A first fix missed `DISTINCT ON`, which is a sort and no group, and the tester's script showed that.

**Tests.** `NanosecondsTest.aCopyWithoutDuplicatesKeepsEveryEvent` and `norTheEventsOfTwoSeries` failed before.

That left [a stored join to such groups](a-stored-join-repeated-rows.md) to repeat rows.
