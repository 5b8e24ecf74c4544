# An unsigned column divided by a constant is whole

**Found by** a model-run outside test of the clients.

**How it showed.** With an unsigned 1500, `wh / 1000` gave 1, and `wh / factor` gave 1.5. The docs said only that unsigned meets signed as `numeric`.

**Cause.** `Types.common` takes a constant that is not negative as unsigned. 0.2.0 and 0.3.0 have the same rule, and `TimeSeriesFunctionsTest` relies on it.

**What changed.** Only the docs, which now state the rule. Changing it would silently change the answers of existing queries and views, and was not tried.

**Left.** A subquery's column that the binder reduces to a constant counts as one, so `(SELECT 1000 AS k)` and `(VALUES (1000))` in `FROM` divide differently.
The docs are no fix for that, so the bug is open.

**Test.** `ExactMeaningTest.anUnsignedQuotientIsTheSameHoweverItsDivisorIsWritten` is expected to fail. It accepts either kind of division.
