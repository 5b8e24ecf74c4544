# A view with a raised TTL ignored older rows

**Found** by a model-run outside test of rows and views. A view's TTL went from one year to ten, and three years of rows were loaded. It counted 366 of 1,095.

**Cause.** A raised TTL kept the view's former limit for good, as a table's does. Nothing lifted that limit, and writes did not look at it.

**Fix.** A view loses a period for good only once its table has lost rows of that period too (`ViewExpiry`). Later buckets that a region has dropped become stale again, and are computed from the rows.
A row for a period that stays lost is refused. A table without a TTL needs no new version for this, so its views are whole again after an upgrade.

Keeping every bucket for as long as its rows would have been simpler. But a view's TTL would then free nothing in a table without one.

**Test.** `ExpiryBoundariesTest.aViewWithARaisedTtlComputesItsDroppedBucketsAgain` and `aPeriodThatAViewHasLostTakesNoRow`.
