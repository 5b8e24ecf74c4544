# A range of subqueries turned an as-of join around

**Found by** a tester of the as-of join's refusals.

**How it showed.** `ON p.time BETWEEN (SELECT ...) AND (SELECT ...) AND p.time >= f.since` gave the farthest row. With the same times as literals it gave the nearest. 0.6.0 refuses it.

**Cause.** The end of a `BETWEEN` was known to be a filter only if it was a literal.

**Fix.** It is a filter however it is made (`NearestBound.isFilterAfterAStart`).

A second tester found the same with `>=` and `<=` for the `BETWEEN`. That is now refused, as it is with two literals.

**Tests.** A case each of `AsOfBoundsTest.theNearestRowIsFound` and `aJoinIsRefusedIfEitherInequalityCouldBeTheFilter` failed before the fixes.
