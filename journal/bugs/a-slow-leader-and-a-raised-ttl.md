# Expired rows came back under a leader whose clock was behind

**Found by** a model-run outside test of the core.

**How it showed.** Rows had expired. The leader's clock went five minutes back, and the TTL was raised. The rows were back for good.

**Cause.** The time of expiry was never later than the leader's clock, and a change of TTL records what has expired by that time.

**Fix.** The time is [the median of the hosts' clocks](a-slow-leader-and-the-undrop-window.md). A model-run outside test of that fix showed the bug again with one or two clocks, where the earlier one counted.
The time now never goes back unless the later clock does too (`HostClocksTest.aClockThatFallsBehindTakesBackNoTimeThatWasReached`).

**Test.** `WrongClockTest.expiredRowsStayGoneUnderALeaderThatIsBehind`. Its first form passed without the fix. It let the rows expire before the clock went back, and by then they were probably deleted.
