# A subquery let deleted rows return

**Found by** a model's review of recent fixes.

**How it showed.** A TTL was shortened, a `DELETE` with a subquery on that table ran, and the TTL was raised. The older rows came back.

**Cause.** [An earlier fix](a-subquery-judges-rows-that-it-cannot-see.md) had such a statement spare all hidden rows.

**Fix.** It is bound twice. Visible rows are judged by visible ones, and hidden rows as if no TTL had been shortened. Two rules are joined into one, so the statement needs no list. That chose too many rows, and was [narrowed later](a-hidden-row-made-a-delete-choose-others.md).

**Test.** `HiddenRowsTest.aCorrectionReachesThem` and `visibleRowsAreJudgedByVisibleOnes`.
