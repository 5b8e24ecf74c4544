# Stopped scans went ahead of every tenant

**Found** while checking that tenants take turns, after one tenant's heavy queries had raised the others' p99 35 times. On real nodes, a cancelled scan had used up to 20 times the time of an answered one.

**Cause.** `FairQueue` lets the turns of a stopped request go first and without a place, since they should only let go of memory. But a part of a scan with its own reservation, such as the making of minute totals, goes on after the stop. All its turns kept that privilege.

**Fix.** The privilege ends once the request has used 10 ms more.

**Test.** `FairQueueTest.stoppedRequestsThatGoOnWorkingTakeTheirTenantsTurns`.

**Not the whole figure.** At a fifth of the reference load on five shared cores, heavy queries raised the others' p99 13 times, and only two scans were cancelled meanwhile. They took the cores from 3.3 to 4.7 busy.
Tenants take turns within each node, but the kernel shares full cores between nodes, whoever they work for.
