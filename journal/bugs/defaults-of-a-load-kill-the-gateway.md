# The defaults of a load kill the gateway

**Found by** a model-run outside test of the limits.

**Symptom.** A load of 300,000 rows into a table with 600 defaults ended the gateway with an `OutOfMemoryError`.

**Cause.** `NewRows` made a value for each row and default, and charged none. `Load` sized its pieces by the given columns alone.

**Fix.** The rows of a statement share one list of their defaults (`RowLayout`), and a piece counts the columns that will be filled in. Random defaults cannot be shared, so they have a limit.

**Tests.** `MemoryCapTest.manyRowsThatTakeManyDefaults`, `LimitProductsTest`.
