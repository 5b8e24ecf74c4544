# A tenant's writes starved its queries

**Found by** a tester of load. Thirty tenants kept a gateway busy with dear plans. Another had 64 writers and ten dashboards, and its small queries were refused. **This is open.**

**Cause.** The door admits writes by count, and their time counts as their tenant's. `Planning` serves the tenant that has used least, so that tenant's queries seldom reach `FairQueue`, where they would take turns with its writes.

**What was tried.** Only the [reverts](many-tenants-stalled-a-writer.md) of four recent changes, side by side, with three rounds of 12 s each.

| Build | Small queries refused |
|---|---|
| With all four | 57 of 200 |
| Without the head start | 72 of 174 |
| Also without the door's order by time, as kept | 20 of 286 |
| Without all four | 12 of 296 |

No write was refused. When the writers belonged to another tenant, no small query was either.
On a busier machine, the tester saw 105 of 407 refused by a build from before all four changes. 0.6.0 refused none, but both writes and queries waited for up to 12 s.
A cure would leave a tenant's writes out of the order of `Planning`. That was not tried.

**Test.** `DearPlansTest.aTenantsWritesDoNotStarveItsQueries` is expected to fail. Its control, `anotherTenantsWritesDoNotStarveAModestTenant`, passes.
