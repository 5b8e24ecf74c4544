# A value that was held past hidden rows

**Symptom.** `duration_where` over a subquery's sums by minute gave three hours where two were right. The subquery ended at 11:00, and the last value was held until now.

**Cause.** The planner took the range only from the conditions that it could lift out of the aggregate's input, and it stopped at a group. Earlier fixes had each added one more kind of step.
A table of 26 sources showed how general the fault was: 21 were wrong or refused. Besides groups, they were `DISTINCT`, a shared `WITH`, gap filling, views, and a time that passes through `date_trunc`.

Joins had the opposite fault. The range was pushed down and then copied to the join's other side. The sample before the range therefore lost its as-of partner, and the start of the range had no value.

**Fix.** There are now two rules.

- A value never holds past a time beyond which the query hides rows. `WeighedEnd` follows the aggregate's time down to its table, and refuses a condition from which no end can be read.
- The aggregate's own range is never pushed below it. A join is narrowed only once the samples next to the range are known. If one of those has no partner, all of the history is read.

**Cost.** A range outside a subquery that groups by the time itself no longer narrows that subquery, since its groups before the range are samples too. The range belongs inside such a subquery.
