# A large copy took a key twice

**Found by** a model-run outside test of the core.

**Showed.** An upsert of 200,001 rows with `coalesce` had one key twice. It succeeded and dropped one value, where a small one is refused.

**Cause.** `Backfill` checked each piece alone.

**Fix.** It shares `UpsertedKeys` with other large loads.

**Test.** `InsertSelectTest.soIsOneInACopyThatKeepsStoredValues` failed before.
