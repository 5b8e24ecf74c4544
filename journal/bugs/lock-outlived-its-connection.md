# A lock outlived its connection while leaders changed

**Found** by a model-run outside test of the procedures. A connection closed while the coordinators were down. With a new leader every 5 s, its lock was still held after a minute.

**Cause.** The release was sent once, and each new leader gives a silent holder 8 s.

**Fix.** The gateway repeats the release until a leader has carried it out.

**Test.** `LockLeaseTest.aReleaseThatNoLeaderHeardReachesALaterOne`.
