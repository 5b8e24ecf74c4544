# A stored join cut only the outer groups

**Found by** a model-run outside test of [the fix before](a-stored-join-repeated-rows.md). Release 0.6.0 was wrong too.

**Showed.** A join to the mean of each site's totals stored 2.33, where its `SELECT` showed 7.

**Cause.** The outer groups went by the microsecond, and the inner ones stayed exact.

**Fix.** Below groups that are cut, every group and partition goes by the microsecond too.

**Test.** `NanosecondsTest.aStoredJoinToGroupsRepeatsNoRow`.
