# A tenant shed its debt between requests

**Found by** an outside test of the queue for planning. 0.6.0 has the bug too.

**How it showed.** Fifty tenants with one client each kept a gateway's loop full with dear plans. Another tenant's small queries then took 2.5 s at the median, and its writes up to 2.6 s. With two clients each, and so more load, they took 0.24 and 0.04 s.

**Cause.** `FairQueue` forgot a tenant as soon as it had no turn, and it came back level with whoever was served last. A tenant that asks one request at a time thus never paid, and the level never rose. One whose requests overlap was behind all of them after its first turn.

**Fix.** An idle tenant keeps its debt until the others have caught up, or until nobody has a turn. The queue serves the gateways' loops and workers and the storage nodes, so all of them change.

**Test.** `FairQueueTest.tenantsThatAskOneAtATimeKeepTheirDebtBetweenRequests`. Beside nine such tenants, the tenth got 0.005% of the time, and now gets 15%.
