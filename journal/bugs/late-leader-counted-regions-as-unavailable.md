# A late leader counted serving regions as unavailable

**Found** by an outside review of a run on 480 hosts. `tallow_regions` gave 34,499 unavailable regions when about 380 were.

**Cause.** An owner counted as silent by a clock that includes the leader's own lag. Listings first waited for answers, but metrics cannot wait.

**Fix.** An owner is silent only if its answer is also overdue by the clock that stops while the leader is not listening. Listings wait for each owner once, so a leader that keeps lagging no longer waits in vain.

**Test.** `OutageReportTest.theMetricCountsSilentOwnersButNotTheLeadersOwnLag`.
