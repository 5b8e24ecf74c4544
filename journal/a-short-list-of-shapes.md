# A short list of shapes

This supersedes [No test of a time picks samples](no-test-of-time-picks-samples.md).

**Problem.** A time-weighted aggregate holds a value across missing samples, and needs the samples next to its range. Any other test of a time can break either. Release 0.5.1 tried to prove each such test harmless.
Its planning grew from 787 lines to 3,707, with a small theorem prover, and four scripts still showed faults. A joined table that repeated the range lost the sample before it, under `ASOF`, gap filling, `DISTINCT`, windows and full joins.
A value was held past a device's `until` under `DISTINCT`. Joined groups read their whole history, and ran out of memory.

| Option | Result |
|---|---|
| Prove more spellings harmless | Not tried again. Each of three rounds had left others open. |
| Check the rows as they are read | Not built. A series that was silent in the hidden stretch has no row to show the harm. |
| Join only to plain tables, and compare their time only with the samples' (a prototype of 75 lines) | It refused all eleven wrong queries, but also 49 of the 70 plans with joins that the tests accepted |
| That rule, widened where one plain argument proves a shape right | Chosen. The planning has 2,250 lines. Of those, 680 choose where and how to read, and were only moved, and 86 serve comparisons by the microsecond. |

## What was widened, and why it is right

| Shape | Argument |
|---|---|
| Any subquery that is joined by something other than the time, at any depth | It cannot know when a sample is from |
| Constant bounds on a table that is joined by equality | Both sides rise with their times. So if the nearest failing row on each side matches outside the range, the bound changes nothing inside, and is dropped as the range is. |
| `LATERAL ... LIMIT 1`, scalar subqueries, `IN` and `EXISTS` | They are taken apart into the same tables and matches as a join |
| `received - time` | It is the same at whatever time the sample lies |

A wider bound on a joined table used to limit how far away the nearest sample could be. It is now dropped too, so the edge gets its true value.

Three kinds of proof went without a replacement: that a `CASE` covers the range, that the branches of a union meet at a seam, and that two subqueries are the same. Each has a short rewriting.

## Checks

`WeighedShapesTest` joins random rows one by one, weighs them minute by minute, and works out by brute force whether each joined bound takes in the range. So it also knows which queries must be refused. It caught each of these planted faults:

| Planted fault | Queries of 600 that differed |
|---|---|
| A bound that spans the range stays in force | 15 |
| A joined start is dropped without being compared | 40 |
| A joined end is compared one nanosecond off | 3 |
| Any subquery may be joined by time | 9 |
| A lookup may pick samples | 10 |
| A union's branches keep their range | 25 |

`WeighedRewritingsTest` runs the rewriting that each refusal advises.

Both releases also ran 2,856 generated joins side by side. In the end 456 gave the same answer, 1,474 were refused by both, 906 only by the new one, and 14 only by the old one. Six differed: each had a joined bound that 0.5.1 had left in force.
Most of those joins were written to be hostile, so the share that is refused says little about real queries.

## Wrong guesses

- **That a join on equal times always matches samples one by one.** With `generate_series` it picks a stretch of time. Only a table's own time counts.
- **That `LIMIT 1` always makes an as-of join.** Under `NOT EXISTS` it ends a series at `until`, which was the old fault in a new spelling. The side-by-side run found it, and the random test had not.
- **That only the ends of a grouped union's branches matter.** `EXCEPT` ends its rows where its second branch starts.
- **That `CASE WHEN time < until THEN x ELSE 0 END` could be the advice for periods.** It is computed at the samples, so a series that is silent after `until` keeps its value. The advice is a `LATERAL` subquery, or buckets, which cut exactly.

## What an outside test found

A brute-force model agreed with the answers to 40,000 random queries of the listed shapes, over HTTP and two drivers. Reading the rule for what it does not follow found three ways around it, each of which held a value across hidden hours (25.5 kWh in place of 10.5 in the first two):

| Shape | Why it passed | Now |
|---|---|---|
| `ASOF JOIN tariffs ON since <= extract(hour FROM time) WHERE name = 'night'` | Any as-of join with `<=` counted as the latest earlier row | It is a lookup unless it compares times |
| `LEFT JOIN (SELECT day, true AS holiday ...) ... WHERE holiday IS NULL`, which 0.5.1 refused | Only a lookup's stored columns were followed | All columns of the optional side are |
| A lookup's field in `IN`, `EXISTS` or a second join | A join's condition was no source of the joined columns | Rows that a lookup picks are a lookup too |

A driver that describes a statement first has sent no parameters yet. They stood as NULL, so `ELSE $3` looked like no `ELSE`, and the advised rewriting was refused. Shapes are now judged only when a statement runs.

`CREATE VIEW` runs the same check, but assumes that a joined table's bounds take in the range. Judging them by the maker's zone was the other option. It would refuse a dump's view in UTC that its readers in Paris can use.

## What stays

A test of a field picks samples, and the value before them holds. That is the aggregate's stated meaning, also for the fields of an as-of partner. A sample without its price is missing data in the same way.
