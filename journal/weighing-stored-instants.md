# Time-weighted aggregates weigh stored instants

**Problem.** The manual lets an aggregate take its time in another zone, or shifted by a constant. The planner weighed the distances between those shown times. Outside tests got 700 kWh for 100 where the range reached the present, 2,400 for 2,300 on a day when the clocks change, and February's length for January.

| Option | Verdict |
|---|---|
| Move `now` along with the time | Cures only the present. Zones and months still change lengths, and a month's shift merges days. |
| Refuse every time but the stored one | Shortest, but it breaks documented queries that have a right answer, such as any over a view that shows local time. |
| Turn the shown time back into an instant above the subqueries | A reading in the repeated hour names two instants. |
| **Lift the shift out of the subqueries, and weigh what is left** | Chosen. `StoredInstants` gives unions and groups the instant, and the keys and conditions above them compute the shown time from it. |

A shift by a fixed length stays in the aggregate's time, and only `now` moves. Lifting it would have cut daily buckets at the greatest common divisor of a day and the shift, which may be a microsecond.

**Ranges of the shown time** must become ranges of instants. Undoing each step is wrong at the edges: 30 March less a month is 28 February, but `time + '1 month' >= '30 March'` starts on 1 March.
So `Shift` evaluates the shown time at each quarter of an hour within eight days, and bisects where it passes the bound. If it passes twice, the condition is no range, and the query is refused.

**Buckets** that a subquery makes of a local time stay as they are, and each is weighed from its first instant. A daily mean in Paris thus lasts 23 hours on 30 March 2025.

`TimeGrain` was left alone, though it lacks two of the steps. Materialized views and the engine's `DELETE` also ask it, so teaching it more would have changed what they accept. `KeyGrain` translates instead.

**The laws.** `WeighingLawsTest` draws zones, shifts, sources and buckets around a change of clocks, with the present inside the range. It requires the plain query's answer, also beside another aggregate and from two adjacent ranges.
It found two shapes that my first version refused: a `UNION` that gives both the stored and the shown time, and a fixed shift on the right of a `LEFT JOIN`.
Trying shapes by hand then showed that any other function of a local time, such as `coalesce` or `::timestamp(0)`, was still weighed by its readings. Those are refused.
