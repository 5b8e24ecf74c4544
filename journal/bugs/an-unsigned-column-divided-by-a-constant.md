# An unsigned column divided by a constant is whole

**Found by** a model-run outside test of the clients.

**How it showed.** With an unsigned 1500, `wh / 1000` gave 1, and `wh / factor` gave 1.5. The docs said only that unsigned meets signed as `numeric`.

**Cause.** `Types.common` takes a constant that is not negative as unsigned. 0.2.0 and 0.3.0 have the same rule, and `TimeSeriesFunctionsTest` relies on it.

**Fix.** Types follow declared types alone, so unsigned meets any signed integer as `numeric`. A view made before cluster version 5 keeps the old rule, since its column types are stored and a gateway of 0.4.0 may still read it.

**Rejected.** Making every division of integers whole would have kept `wh / 1000`, but changed `wh / factor`, and `(wh - 5) / 1000` would still have had a fraction.

**Test.** `ExactMeaningTest.anUnsignedQuotientIsTheSameHoweverItsDivisorIsWritten` and `StoredViewsTest`.
