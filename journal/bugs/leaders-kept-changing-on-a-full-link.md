# Leaders kept changing where leading fills a host's link

**Found** by a run on many hosts, and then in the simulator: up to ten leaders in five minutes.

**Cause.** Such a link looks like a cut, so each leader handed over. One that got the role back only waited longer each time, since a real cut may keep it from ending a failover.

**Fix.** It now stays for 10 minutes, as long as no region waits for an owner and it reaches more than the voters. A hand-over could help in no other case.

**Test.** `DoubtfulHostTest.leadershipGoesRoundOnlyOnceWhenLeadingIsWhatCutsAHostOff`, which was expected to fail.
