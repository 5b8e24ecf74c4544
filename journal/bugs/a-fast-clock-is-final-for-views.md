# A fast clock is final for a lone host's materialized views

**Found** by a model-run outside test of recent fixes, and still open. 0.5.0 has it too. A lone host starts a year ahead, and a `DELETE` passes over its hidden rows. Then:

- A view that is created after the clock is mended, but before a restart, lacks those rows. Restart, and create it again.
- A view that gets a longer TTL before the mending loses its buckets. A restart regains only those whose rows the table still has.

**Cause.** After such a correction, a view's start and its limit go by the leader's time, which stays ahead for a day. Only a table's limit can be [provisional](a-longer-ttl-made-a-fast-clock-final.md).

**Tried.** Both changes cured their case in the simulator, but gave wrong answers after a real outage of ten days:

- Starting a new view by the host's clock, once that has gone back. With a clock that was wrongly set back, the view kept 9 rows that a `DELETE` had matched (`aNewViewOnAClockThatFellBehindCountsNoDeletedRow`).
- Setting a view's limit by the regions' proven time. A longer TTL then showed 7 buckets of such rows (`aLongerTtlOfAViewCountsNoDeletedRowAfterALongTimeSwitchedOff`).

A provisional limit for each view was not tried. It needs a new stored field, and regions that keep buckets under it.

**Test.** `view_made_after_mended_clock_stays_empty.py`, `longer_view_ttl_makes_fast_clock_final.py`, and two cases of `FastLoneHostTest` that are expected to fail.
