# Slow scans starved small queries

**Found** by a tester, on a storage node that shared its core with busy processes. No release had it.

- While four clients repeated a query of about 1 s, a fifth of the small queries of another table got a 503. When other tenants ran the large queries, half did.
- While dashboards asked for a column whose `DROP COLUMN` waited for a coordinator, over half of the queries of another table got a 503.

**Cause.** To [speed up a recovery](../the-order-of-a-recovery.md#blackouts), a crowded node began only one more scan by the first tag than it had cores. On one or two cores, a tenant got one of those places.
A scan kept its place for up to 1 s, even while it waited for a coordinator, a staged write or a disk node. Small and large scans shared one line, in front of the queues that tell them apart.

**Fix.** The limit is removed. Scans go straight to the `FairQueue`s of the loop and the workers, as in 0.6.0.

**Considered, and not built.** A fair limit must give up a place at every wait and after every turn, rank scans by what they have used, and order tenants by time. The workers' queue already is such a limit, with two places a core.
All that a second one could add is precedence for the parts of queries that span many nodes.

**Test.** `CrowdedNodeTest` has the stuck scans. The tester's three cases ran once each on real nodes:

| Beside the small queries | Refused before | Refused now | p90 now |
|---|---|---|---|
| Their own tenant's large scans | A fifth | 0 of 774 | 22 ms |
| Other tenants' large scans | Half | 0 of 787 | 14 ms |
| Stuck scans | Over half | 0 of 767 | 16 ms |

## What it costs

In the real blackouts for which the limit was made, runs with it were blind for about 6 s less (45.2 against 51.5 s, one run each). **We have not timed a real blackout without it since,** so expect to lose about that much.

These figures are **simulated**, by `PeakTest` with `-Dtallow.seeds=1-108 -Dtallow.faults=03`. Each cell has twelve runs, and all passed.

| Seconds until calm: median, mean, worst | Blackouts | Rolling restarts |
|---|---|---|
| With the limit | 35.5, 35.8, 48 | 35, 31.3, 60 |
| Without it | 32.5, 33.1, 44 | 32, 34.7, 91 |
| Without it, and with [plans by time used](dear-plans-starved-another-tenant.md) | 33, 33.1, 44 | 32, 33.8, 75 |

The medians show no loss, but the worst restart is longer. Any change gives each seed a new run, so twelve cannot tell that from chance.
