# Scans that waited for ever

At the reference load with an hour stored, and with no fault, some tenants' queries stopped being answered and never recovered.

A scan that starts [minute totals](../minutes-as-a-rollup.md) computes them in a memory reservation of its own, so that a failure there does not fail the query.
When one tenant started many at once, each held a partial answer and waited for room for its next pages. The budget ends such a deadlock once only waiters hold memory.
But each query's main reservation held 16 KB and was no waiter, and neither were the queries that waited for another's totals. Giving up the query did not stop the second reservation either.

`CrowdedTotalsTest` shows this with four sizes of memory. That it was also the cause in the full-size run is inferred, since no node's state was captured.

The second reservation is now a part of the first, and they count as waiting together, as does a scan that waits for another. A part of a stopped query may not wait.
It may still go on working: if it stopped too, a node on which every query times out would never finish any totals.
