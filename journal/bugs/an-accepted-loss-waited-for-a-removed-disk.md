# An accepted loss waited for a removed disk node

**Found by** an outside test of the operator's tools. A disk node had been drained and removed since the older folder. After the acceptance, a failover waited for it without end.

**Cause.** Every other replica had restarted, so the seal needed all replies (S12).

**Fix.** The salvage seals each log that has a silent replica. It also finds segments that have moved to other disk nodes.

**Test.** `SalvageTest.noFailoverWaitsForDisksThatWereRemovedSince`.
