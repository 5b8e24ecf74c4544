# A filter outranked a total in an as-of join

**Found by** a model-run outside test of [the fix before](other-filters-decided-an-as-of-join.md). Release 0.6.0 was right.

**Showed.** With `(SELECT min(time) AS tripped FROM trips)` on the left, `p.time >= tripped AND p.power >= a.cut_in` found the nearest power.

**Cause.** `FixedColumns` took a total for a constant, even one that differed by row inside `LATERAL`. The manual's constants never included it.

**Fix.** A total belongs to its row again. The refusal of a constant time that could be meant to decide now covers lower bounds, which had silently changed their answer from 0.6.0. It no longer covers a time that is written out, which only filtered there too. The manual and the changelog state the refusal.

**Tests.** `AsOfBoundsTest`. Its matrix of filters lost the total as a spelling, and expects the refusal where a lower bound stands first.
