# A subquery judges rows that it cannot see

**Found by** a model-run outside test of the fix that lets corrections reach hidden rows.

**Symptom.** After a TTL was shortened, `DELETE ... WHERE k NOT IN (SELECT k FROM t)` destroyed hidden rows that the longer TTL should have brought back.

**Cause.** The correction saw the hidden rows, and its subqueries did not.

**Fix.** Such a statement leaves hidden rows alone, as in 0.5.0. Letting subqueries see them would change what happens to the visible rows.

**Test.** `HiddenRowsTest.aSubqueryThatCannotSeeThemDoesNotJudgeThem`.
