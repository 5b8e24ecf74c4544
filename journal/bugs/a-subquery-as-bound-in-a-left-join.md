# A subquery as the bound in a LEFT JOIN was refused

**Found by** a model-run outside test.

**Showed.** `assets LEFT JOIN fleet ON ... AND time >= (SELECT max(until) FROM reports)` under `integral` got "cannot take its range from several joined rows", though the manual lists the shape.

**Cause.** The binder joins such a subquery to the side that the join keeps, and `WeighedRange` took that whole side for joined rows.

**Fix.** It looks for subqueries that run alone on that side too.

**Tests.** `TimeWeightedTest.aRangeInAnOuterJoinKeepsTheRowsWithoutPartners`, which failed before, and `WeighingLawsTest`.
