# A modest tenant waited for fifty others

**Found by** testers of two [earlier](dear-plans-starved-another-tenant.md) [fixes](a-tenant-shed-its-debt-between-requests.md). Beside 50 tenants with dear plans, about 5% of another tenant's small queries were refused. **This is open.** The fix below was reverted, since it [got writes refused](many-tenants-stalled-a-writer.md).

**Causes.** We suspected the rule that a long line serves its newest first. It decides which queries are refused, but not why the modest tenant's line was long.

1. The door gave its places to tenants in turn, whatever their plans cost. The modest tenant got one query in for each pass through all the others.
2. `FairQueue` let a tenant save nothing up. Each short turn put the modest tenant behind most of the others, and a query needs several turns.

**The reverted fix.** The door's lane of ordinary statements took tenants by the time that they have used, as `Planning` does. `Window` found that tenant in one pass, since thousands of lines may wait at the door.
In every `FairQueue`, a tenant that used less than its share saved up to 20 ms.

**Real nodes.** The gateway had one core, and each dear tenant had eight clients. The machine's load was 80 to 165. The builds of one row ran at the same time. Each cell has the small queries that were refused, and their median time.

| Dear tenants; busy neighbours; modest clients | Before | The door alone | And 20 ms | And 50 ms |
|---|---|---|---|---|
| 50; 0; 40 | 25 of 363, 0.35 s | 12 of 387, 0.36 s | | |
| 50; 0; 40 | 24 of 287, 1.00 s | 19 of 274, 1.11 s | | |
| 30; 1; 40 | 17 of 334, 0.65 s | 7 of 335, 0.60 s | | |
| 50; 0; 40 | | 28 of 375, 0.28 s | | 0 of 583, 0.03 s |
| 50; 0; 40 | | 18 of 380, 0.34 s | | 2 of 479, 0.12 s |
| 30; 1; 40 | | 8 of 394, 0.42 s | | 0 of 507, 0.08 s |
| 50; 0; 40 | 15 of 349, 0.39 s | | 8 of 403, 0.21 s | |
| 30; 1; 40 | 14 of 302, 0.96 s | | 11 of 353, 0.47 s | |
| 50; 0; 40 | 22 of 579, 0.48 s | | 26 of 610, 0.40 s | 12 of 598, 0.33 s |
| 50; 0; 12 | 12 of 129, 1.11 s | | 0 of 177, 0.47 s | 11 of 144, 0.89 s |
| 50; 1; 12 | 4 of 155, 0.77 s | | 0 of 185, 0.46 s | 0 of 196, 0.30 s |

Where both ran, 50 ms did no better than 20. It also costs more: when 50 idle tenants turn busy together, a tenant that was already busy waits for all their savings, which is 2.5 s in place of 1 s.

**Left.** With 40 clients, the modest tenant had about 17 times as many answers as each dear one, so it may have used its whole share. We did not measure that.
A turn is also charged for a collection or a wait for the core that falls into it. Beside 50 tenants, a pause of 50 ms then costs its tenant 2.5 s. Savings that covered such pauses would starve the busy tenants instead.
Charging the thread's processor time would cure it, at two more system calls for each turn. That was not tried.

**Tests.** `DearPlansTest.manyTenantsDoNotKeepAModestOneAtTheDoor`, where 357 of 400 queries are refused, `FairQueueTest.aModestTenantsShortTurnsDoNotWaitForManyTenantsLongOnes`
and `DearPlansTest.aPauseDuringItsTurnDoesNotGetAModestTenantRefused` are expected to fail.
