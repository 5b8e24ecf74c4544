# A random key never got its lock

**Found by** a model-run outside test of the connectors.

**Showed.** In a transaction, `INSERT ... RETURNING id` with a random UUID took seconds and locked the whole table. Of four at once, three failed as deadlocks.

**Cause.** A statement that lacks a row's lock takes it and runs again. Each run drew another key.

**Fix.** If only new rows lack their locks, `RowLocks` takes those and checks that the keys are still free.

**Test.** `OneOutcomeTest.insertsOfRandomKeysDoNotWaitForEachOther`.
