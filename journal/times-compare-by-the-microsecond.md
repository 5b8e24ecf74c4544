# Times compare by the microsecond

**Problem.** [A microsecond names its row](microseconds-name-their-rows.md) made a time that a PostgreSQL client *sent* stand for its whole microsecond, and left two *stored* times exact. So the binder had to know where each time came from.
That tracing grew to about 700 lines over six reports, and three faults remained: a sent time beside `lag`, one in an `IN` list of arrays, and one that a driver had copied into another table. The first two made a negated `DELETE` remove the row that was to stay.
The third has no cure by tracing, since a copied time is stored like any other.

| Option | Verdict |
|---|---|
| Trace two more cases | Each earlier patch was followed by another report, and copied times stay wrong. |
| Refuse comparisons of stored times that have nanoseconds | It needs a scan before every join, and stops joins of collectors' tables. |
| Read the time column as its microsecond | `INSERT ... SELECT` and `time::text` would lose nanoseconds. |
| **Cut both sides of every comparison** | Chosen. A prototype of ten lines cured the scripts, but the planner could not see a range through its cuts. |

Only a direct comparison with a finer constant is exact, so that one row of several in a microsecond can still be named. `GROUP BY` and `DISTINCT` stay exact: they compare a table with itself, and cutting them would merge events in an `INSERT ... SELECT`.
That proved [a wrong guess](bugs/groups-and-sorts-disagreed-with-comparisons.md), except beside all of a table's tags.
A materialized view stays exact too, since its stored rows serve clients of both protocols.

**The planner.** Ranges, as-of joins and filters under groups look through the cut. `MicrosecondPlansTest` runs 21 queries with and without the rule, and requires the same kinds of scans over the same ranges.

**A wrong guess.** I expected time-weighted planning to refuse the cut forms that it did not know. With the rule switched on in the module's tests, 22 failed: 13 were refusals of right queries or changed refusals, and 9 were wrong answers or missing refusals.
Teaching each of its patterns would have been tracing again. `UncutComparisons` takes the cuts off before that planning and puts them back after it, and all 22 passed.

**Corrections.** The old rule refused a statement that had such an equality and changed two rows in one microsecond of a series. With stored times it would be wrong both ways.

- It would refuse `DELETE ... WHERE time NOT IN (...)` and a delete of archived rows, whose results do not depend on nanoseconds.
- It would miss one row with two partners in `UPDATE ... FROM`. My first replacement still looked only at equalities, and an existing test showed `time <= (SELECT min(time) ...)` deleting the next row too.

So the statement is bound a second time, exactly, and refused where the two bindings differ within a crowded microsecond. The second binding runs only if the changed rows have such a microsecond.
The price is one more scan of the times for a correction that compares two times that are not constant, and a second if they have nanoseconds.

**What the model found.** `MicrosecondModelTest` found one fault: two constant arrays were compared before they were cut. It also disagreed twice about a subquery that selects a whole constant `u`.
The binder writes `u` out, so `time <= u` is a constant bound, which a correction never refuses, and `u + interval '1.5 microseconds'` is a finer constant. Both follow the rule, so the model now draws only finer constants there.

**Cost.** Two tables of a million rows with nanoseconds, in one process on four shared cores. The releases ran in turn, and gave the same answers. Each figure is the median and the worst of five runs after four to warm up, in ms.

| | 0.5.1 | This rule |
|---|---|---|
| Join on tag and time, half an hour | 139, 175 | 160, 215 |
| The same, whole tables | 2,655, 3,118 | 2,364, 3,385 |
| As-of join, half an hour | 113, 247 | 98, 195 |
| `UNION`, filtered above it | 66, 69 | 71, 76 |
| `UPDATE` of an hour, bounded by a subquery | 122, 123 | 128, 150 |
