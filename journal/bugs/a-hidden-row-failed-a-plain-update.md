# A hidden row failed a plain UPDATE

**Found by** a model-run outside test of recent fixes.

**How it showed.** After a TTL was shortened, `SET ratio = power / wind` failed on a row that no query showed. It works on 0.5.0.

**Cause.** Corrections now reach the rows that a shorter TTL hides, and [only their subqueries' errors](a-hidden-row-failed-a-scalar-subquery.md) were caught.

**Fix.** After an error about values, the statement runs once more on the visible rows alone. The gateway decides that, so all regions spare alike.

**Test.** `HiddenRowsTest.onlyAVisibleRowFailsAStatement`.

A test of this fix found that a keyed `DELETE` skipped the trial if only its condition on tags could fail (`norDoesTheTagOfAHiddenSeries`).
