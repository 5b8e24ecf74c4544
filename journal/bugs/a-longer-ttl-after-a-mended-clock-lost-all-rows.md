# A longer TTL lost all rows after a lone host's clock was mended

**Found** in the simulator, while testing the provisional limit of expiry. A lone host started a year ahead, and its clock was set right without a restart. All 30 rows showed again, until a longer TTL hid them.

**Cause.** Regions follow a clock back at once. The leader keeps the later time for a day, so that no half-deleted rows come back, and it set the limit by that time. The regions reported no doubt, since they compared their rows with their own clock.

**Fix.** A region whose clock is over a minute behind the leader's time reports the latest time by which it has deleted or passed over rows (`RegionExpiry.doubt`).

**Test.** `FastLoneHostTest.aLongerTtlLosesNoLiveRowAfterTheClockIsMendedWithoutARestart`.
