# An unwatched outage looked short

**Found** by a model-run outside test of the console, in Chromium. The leader and a follower were stalled for 20 s, and a storage node was killed meanwhile. The 21 s outage was
listed as 92 ms, in `system.failovers` too, and for 3 s after the coordinators woke, "36 of 36" regions were green.

**Cause.** Reports used the clock by which nodes are judged. That rightly leaves out the leader's own pauses and starts anew with each leader, so that nobody is blamed for
them. For a report it meant that an owner counted as heard a moment ago. The console then took the late answer for fresh, and waited longer than usual before the next.

**Fix.** Verdicts keep their clock, and reports get one that never stops.

- An answer vouches for a node only from when it was asked for, since a leader that wakes reads answers that have waited.
- A region is `open` only if its owner was heard within `silence` by that clock. A new or woken leader holds the list of regions back for up to 0.5 s, so that sound owners are not called unavailable.
- A new leader adds the time for which it got no probes. A deposed leader sends a few as it wakes, so a gap counts as over only after 5 s of them.
- That is an estimate, and after a blackout there is none. `silence_known` says so, and the console shows "unknown".
- The console leaves an answer that came late grey.

**Test.** `OutageReportTest` in the simulator, and `ConsolePartialViewsTest`: `anOutageThatNoLeaderWatchedGetsNoLength` and `anAnswerThatWasHeldUpIsNotShownAsFresh`.

**Cost.** One more component in a failover's record, a hint that 0.3.0 ignores. `silent_ms` can be too long by the time for which the node outlived the coordinators' stall.
Writes, queries and verdicts are untouched.
