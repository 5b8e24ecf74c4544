# Other filters decided an as-of join

**Found** by an outside test. Release 0.6.0 gives the same rows. A filter that every row passes turned the newest row into the oldest.

**Cause.** `NearestBound.constantEnd` gives up at a bound on any column, and looks only at constants that are written earlier. `Comparison.across` takes a subquery that reads neither side for a value of the left row.

Each earlier fix had taught the planner one more form of constant.

| Option | Verdict |
|---|---|
| Only an inequality between two columns decides | Shortest, but `p.time <= now() AND p.time >= since` gives the oldest row again, and a left side of constants has no join. |
| A time always wins over a number | Silently turns round `c.wind <= f.wind AND c.valid_from <= f.time`, which the manual allows. |
| **Rank each inequality by what its value depends on** | Chosen. The left row outranks the left side's constants, those outrank what comes from neither side, and a literal never decides alone. |

**Fix.** `FixedColumns` finds the columns that depend on no row, through subqueries, groups, unions and outer queries. `NearestBound` takes the first inequality of the highest rank, and looks for a range's constant end only on the column that the range limits.
A rule of its own for `BETWEEN` was [taken back](a-between-turned-an-as-of-join-around.md). `p.time >= since AND p.time <= now()` still looks forward.

**A wrong guess.** Rank alone turned `p.time <= (SELECT ...) AND p.power <= f.cap` from the time to the power. Either can be meant, so that join is refused.

**Limit.** Of two inequalities that both read the left row, the first decides, as the manual says. A column of `VALUES` counts as a row's, even if there is one row.

**Test.** `AsOfBoundsTest` puts three filters in each place of five joins, with eleven spellings of the constant.
