# A longer TTL after a correction lost a fast lone host's rows

**Found** by reading, and repeated in the simulator. A lone host started a year ahead. After a `DELETE` with `RETURNING` or beside a view, and then a longer TTL, the 29 live rows did not come back with the right time.

**Cause.** The correction passed over the hidden rows. So the change of TTL set `expiredBefore` by the clock, and nothing could lower it again.

**Fix.** The schema records such a limit as a `ProvisionalExpiry`. Regions delete below it only by their proven time. If the clock goes back to before the change, `RefutedLimits` sets the limit that the same change would set now, and no write can purge the rows meanwhile.

Lowering the limit all the way to the proven time was rejected. After a real outage of a week, a step back of two minutes would show a week of rows that a `DELETE` had passed over.

**Cost.** Three hints. Really expired rows can keep their space for up to the earlier TTL, as they do without the change. A clock that is wrongly set back into an outage looks like a mended one, so the rows that it shows stay.

**What remains.** Each of these needs that correction first, and has a test that is expected to fail:

- A write to the hidden times, while the clock is still ahead, purges the rows. After a real outage it must, or a backfill would wait for a whole TTL.
- Rows that outlive the earlier TTL between the change and the mending are lost. No clock tells how long that was.
- A view that is created before the mending lacks the rows. Its start is part of its stored identity, and moving it was not tried. Create the view again.

**Test.** `FastLoneHostTest`.
