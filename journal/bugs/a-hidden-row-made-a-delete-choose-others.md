# A hidden row made a DELETE choose others

**Found by** a model-run outside test of recent fixes.

**How it showed.** After a TTL was shortened, `DELETE ... WHERE turbine IN (SELECT ...)` erased 70 buckets of a turbine that the subquery did not give as a `SELECT`.

**Cause.** [An earlier fix](a-subquery-let-deleted-rows-return.md) judged hidden rows only by a second binding, whose subqueries see hidden rows.

**Fix.** A hidden row is changed only if both bindings choose it. So the second can spare rows, but adds none. A statement whose subqueries only name values needs no second binding.

**What we gave up.** `DELETE FROM t WHERE time IN (SELECT time FROM t WHERE n > 10)` no longer reaches hidden rows, since its subquery does not give their times. 0.5.0 does the same.
A user can check a subquery by running it, and cannot check what it would give with rows that nobody sees.

**Test.** `HiddenRowsTest.aHiddenRowMakesNoSubqueryChooseOthers`.
