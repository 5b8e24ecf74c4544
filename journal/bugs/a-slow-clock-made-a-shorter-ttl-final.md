# A slow clock made a shorter TTL final

**Found** by a model-run outside test of hosts' faults. One clock was two hours behind, and another host rebooted. A TTL that was taken back after 31 s left 0 of 300 rows.

**Cause.** The shortening was dated by the earlier of the two clocks. Once the third host was back, it looked two hours old.

**Fix.** It is dated by the later one, as a drop is.

**Test.** `ExpiryBoundariesTest.aShorterTtlIsDatedByTheLaterClocks`.
