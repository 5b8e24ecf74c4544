# Lock waits that stopped failovers

**Found by** a model-run outside test of limits and tenants.

**How it showed.** While 1,000 sessions waited in two layers, a dead node's regions were not moved.

**Cause.** Every poll searched for a deadlock, and each search listed the holders of a lock again for each waiter.

**Fix.** Only a new wait searches, and it follows each lock once. Waiters are looked at only after a release, and once a second. The awaited locks are bounded.

**Test.** `SessionLocksTest.layersOfWaitersCostTheLeaderLittle`
