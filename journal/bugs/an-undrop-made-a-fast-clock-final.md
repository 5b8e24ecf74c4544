# Undoing a `TRUNCATE` lost a fast lone host's rows

**Found** by a model-run outside test of recent fixes. A lone host started a year ahead and ran for one undrop window. `TRUNCATE` and `UNDROP` then left none of 20 live rows, even if the clock had been mended first, without a restart. 0.5.0 has it too.

**Cause.** The undrop set a final limit of expiry by the leader's time, which stays ahead for a day. The kept regions are closed, so they report no doubt.

**Fix.** Under an unchanged TTL, the table's limit is [provisional](a-longer-ttl-made-a-fast-clock-final.md), and is lowered at once if the clock has been mended. A view whose TTL is unchanged keeps the limit that it had, as after a `DROP`.

Setting no limit for the table was tried first. After a real outage, a longer TTL then showed 4 expired rows that a `DELETE` had matched.

**What remains.** Each has a test that is expected to fail:

- If the TTL changes between the `TRUNCATE` and the `UNDROP`, the limit is still final. No closed region says which rows it has deleted, so a lower limit could show half-deleted times under the new TTL.
- Those 4 rows also show if a restart takes the undrop's place. A correction that changes nothing causes no flush, and only a flush records that it passed over hidden rows. No fix was tried. By reading, a view's expired buckets can return in the same way, now also after an undrop.

**Test.** `FastLoneHostTest.anUndropLosesNoLiveRow` and the tests after it.
