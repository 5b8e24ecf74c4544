# A cursor that got half the memory

**Found by** a model-run outside test of tenants. On an idle gateway, a sort that ran as a query was refused as a cursor.

**Cause.** A tenant's only reservation may take three quarters of a budget, and otherwise the tenant gets half. `DECLARE` has a small reservation of its own, so its cursor was never the only one.

**Fix.** Small reservations within their thirty-second no longer count against a tenant's one large one. The same total was already allowed if the large one came first.

**Test.** `MemoryBudgetTest.aTenantsSmallRequestsDoNotHalveItsOnlyLargeOne`. It cost nothing.
