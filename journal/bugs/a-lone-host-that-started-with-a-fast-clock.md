# A lone host that started with its clock ahead deleted live rows

**Found** by reading the docs' caveats. The rows were hidden at once, and deleted after an hour.

**Cause.** Such a host has the same disk and clock as one that was switched off for long, and it trusted its clock after the undrop window.

**Fix.** A region on a lone host deletes by the time of its newest row at opening, plus the time that the process has run (`RegionExpiry.provenTime`). After a whole TTL of running, the clock counts again.

**Cost.** After a restart, a region keeps up to a TTL's worth of rows that expired while the host was off.

**A change of TTL, or a new view,** then still went by the clock, and made the expiry final. This was found by reading, and repeated in the simulator. Regions now report their proven time as they confirm such a change, and the leader goes by that (`ClockDoubts`).
Each manifest records the latest time by which rows were deleted or passed over by a correction, so no deleted row or overwritten value comes back.

**What remains.** The rows are hidden until the clock is mended (`HostClocksTest`). No safe fix exists: the disk and the clock are those of a host that was off for a year, and on that host the same rows must not show.
An `UPDATE` or `DELETE` by a plain condition now covers the hidden rows, so a longer TTL after it loses none. Two kinds of correction still pass over them, and a longer TTL must then keep them hidden:

- One on a table with a materialized view. After a real year switched off, covering the rows would change buckets that must stay as they are.
- One whose rows a gateway lists, as for a join, `RETURNING` or an upsert. The gateway cannot tell that the regions doubt the clock.

Not counting these was rejected, since after an ordinary outage a longer TTL would show rows that a `DELETE` had matched. The same goes for a table whose last manifest is from before 0.5.1.
Refusing the change of TTL was rejected too, since a table that was merely idle before a restart looks the same. So that limit is [provisional](a-longer-ttl-made-a-fast-clock-final.md).

**Test.** `LoneHostClockTest` and `FastLoneHostTest`.
