# Options that a gateway had not heard of

**Found by** model-run outside tests of schema changes and of the core.

**How it showed.** `ALTER DATABASE ... SET (max_future)` was acknowledged by one gateway, and the next write to another was judged by the old value, with no fault.
Good lines got a final 400, and bad ones were stored. The quotas and the time-out had the same gap.

**Cause.** Gateways enforce five options from their mirror of the catalog, and nothing confirmed those. Regions confirm only a table's version.

**Fix.** A change to one of the five gives every table of the database a new version in the same entry, by mark, commit, publish. Any region that takes a request thus confirms the options.
A refusal that reaches no region is first checked with the coordinator, and so is a stop by the database's time-out.
Waiting for every gateway to acknowledge was rejected: only a lease could tell a dead gateway from a paused one, and that needs a clock.

**What else a gateway decides from its mirror.**

| Decision | Confirmed by |
|---|---|
| `auto_create`, and a new table's `ttl` and `regions` | The coordinator, which makes the table, or is asked before a refusal |
| A name that is missing, or matches only by case | The coordinator |
| Names and rights in a schema change | The coordinator, now always |
| A view's definition | A region of a table that it reads |
| A refusal by a rate or by `max_concurrent_queries` | Nothing, but it is a 503 |
| An unknown token | The coordinator |
| A known token, for a write or a query | Nothing: a dropped one works until the gateway hears |
| The time-out of a statement that reads no table | Nothing, unless it strikes |

**Tests.** `LaggingGatewayTest`, whose cases of `max_future`, `max_series` and the rate failed before the fix, and `EveryStepTest`. `LagRace`, in the simulator and in `tallow check promises`, writes right after a change. In the simulator it caught a planted one-step commit.

**Cost.** New steps, so it needs cluster version 4. Before that the new versions commit without marks, which only narrows the gap.
A write of which these options refuse every line takes one round to the coordinators, and gets a 503 while they are away. A backup that is running copies the tables again.
A result that is being read goes on across one such change between two of its pages (`ScannedTables`), and since `a-new-quota-ended-exports.md` across any number.
