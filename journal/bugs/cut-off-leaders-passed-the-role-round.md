# Leaders that found themselves cut off passed the role round

**Found by** a run of `tallow bench coordinator` with 1,000 stand-in hosts on a narrow link, which had 18 leaders in 330 s.

**Cause.** A link that the leader's traffic fills looks like a cut. Each leader handed over after 3 s of that, and its successor began the work again. Only hand-overs for slowness had a brake.

**Fix.** Each time the role comes straight back, a coordinator bears a cut four times as long, up to 10 minutes. We rejected staying for 10 minutes at once, as a slow leader does, since a real cut can block a failover.

**Test.** `DoubtfulHostTest.leadershipSlowsDownWhenLeadingIsWhatCutsAHostOff` cuts whoever leads for five minutes. It had 41 leaders, and allows 10.
