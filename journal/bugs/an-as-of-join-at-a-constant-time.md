# An as-of join at a constant time gave the oldest row

**Found by** a model-run outside test.

**Showed.** With `(SELECT farm, commissioned, now() AS time FROM farms) f` on the left, `ON p.time <= f.time AND p.time >= f.commissioned` gave the oldest set-point. Without the second inequality the join was refused.

**Cause.** The binder writes a subquery's constants out. The first inequality then read only one side, so it counted as a filter, and the limit decided.

**Fix.** Constant times and numbers of the left side are columns while `ON` is bound. Later clauses see the constants again, which gap filling needs.
`p.time <= now()`, written directly before a lower bound, now decides too. Other constants stay filters, or `p.time > '2020-01-01' AND p.time <= f.checked` would have turned round.
A first inequality that mixes the sides, such as `f.time - p.time >= '0'`, is refused where a mere limit would decide in its place.

**The first fix went too far,** as a second model-run test found before the release. Every named constant counted as a column, so in `p.v > params.least AND p.time <= f.time` the filter decided.
Such a constant now counts as if it were written out, unless it is called `time` or nothing else could decide. If only constants bound two different columns, the join is refused.
Also, `p.time <= now()` had decided before a lower bound such as `max(time) AS b`, but not if that was called `time`. The bound is now followed through groups and unions to its table's time.

**Test.** `AsOfBoundsTest`, which failed before each fix.
