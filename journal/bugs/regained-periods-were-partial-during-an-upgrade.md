# A view's regained periods had partial totals during an upgrade

**Found** by a model-run outside test of upkeep. With one storage node on 0.5.0, a view whose TTL was raised counted 33 of each day's 40 rows.

**Cause.** Our fix for raised TTLs. Each new storage node decided for itself to compute expired periods again, and those of 0.5.0 never do.

**Fix.** Only the leader brings periods back, by lowering the view's limit in the catalog, which both releases obey. It does not while it hears a storage node or coordinator of 0.5.0. `RegainedPeriods` catches up once the last is upgraded. A restore and an `UNDROP` lower the limit too.

**What remains.** Owners record the regained periods at their next step, usually within a second. A region that goes back to 0.5.0 before that lacks them until it is upgraded again.

**Test.** `ExpiryBoundariesTest.periodsComeBackOnlyOnceEveryStorageNodeCanComputeThem`.
