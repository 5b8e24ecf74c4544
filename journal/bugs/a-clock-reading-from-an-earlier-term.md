# A clock reading from an earlier term deleted live rows

**Found by** a model-run outside test of the core. It came with [the median of the hosts' clocks](a-slow-leader-and-the-undrop-window.md).

**How it showed.** One host's clock was days ahead when the leader lost its lead, and was then set right. Later that coordinator's own clock was ahead, and it was elected again. Live rows on its host were deleted.

**Cause.** A reading grew old only by newer ones, and a follower hears none. So two clocks that were never wrong together made a majority.

**Fix.** A reading counts for 5 s. While no other host is heard, the last median runs on by monotonic time. Forgetting the readings at each new term would have missed a leader that is paused or cut off.

**Test.** `HostClocksTest.aClockThatWasAheadLongAgoDoesNotSecondThisOne` failed before the fix.

**Cost.** None.
