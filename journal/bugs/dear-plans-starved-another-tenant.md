# Dear plans got another tenant's dashboards refused

**Found** by a tester. Ten tenants kept a gateway's loop full with statements of 150 aggregates, and an eleventh asked 40 small queries a second. Of those, 56 to 61% got `53000`, against 0.5 to 2% on 0.6.0. No release had it.

**Cause.** The [queue before the plan](../the-order-of-a-recovery.md#blackouts) gave its eight places to the tenants in turn, whatever their plans cost. So the small tenant got one statement in for each round of dear plans.
The loop's `FairQueue` would have put it first, but never saw the rest.

**Fix.** `Planning` keeps no account of its own, and gives each place to the tenant that the loop's `FairQueue` would serve first. Two more rules make that hold:

- `FairQueue` forgets an idle tenant. It is now told of statements that wait for a place, so their tenant keeps its debt or credit.
- A statement whose tenant is deep in debt can wait long for the loop. It gives up its place after 0.5 s, and is refused once it has waited 3.5 s in all.

**Considered, and not built.** With places for each tenant, 30 tenants would put 60 or more statements before a cold loop, and queries of many regions would lose their precedence. An overstay alone still admits by count.

**Test.** `DearPlansTest`. The tester's case ran once in each form, on real nodes and a busy machine:

| Other tenants | Small queries refused | Median |
|---|---|---|
| 10, and a gateway with a third of a core | 10 of 489 | 0.12 s |
| 20, and no added neighbours | 4 of 472 | 0.13 s |

That is the level of 0.6.0. [Two more causes](a-modest-tenant-waited-for-fifty-others.md) showed with 50 tenants.
