# Many cancels stall the gateway

**Found by** a model-run outside test of the limits.

**Symptom.** `pg_cancel_backend` in 8,000 columns of 1,000 rows held the gateway's thread for 5 s, and every tenant's connections were closed.

**Cause.** `SideEffects` limited a page's rows, and not its calls.

**Fix.** It counts rows times calls.

**Tests.** `MemoryCapTest.manyCancelsInEachOfManyRows`, `LimitProductsTest`.
