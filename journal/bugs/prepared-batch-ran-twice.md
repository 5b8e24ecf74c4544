# A prepared batch ran twice

**Found** by a model-run outside test of the connectors. A collector added a field during asyncpg's `executemany` of an `UPDATE ... RETURNING *`. The call succeeded, and 11 of 100 rows were changed twice.

**Cause.** The gateway sent PostgreSQL's error for a changed result. There it means that all statements since the last Sync are undone, so the driver sent them again.

**Fix.** Once a statement of the transaction has taken effect, the error has neither the routine nor the text that drivers look for. The batch fails, and says how many statements took effect.

**Test.** `PreparedBatchTest.aDriverIsNotToldToRepeatABatchThatHasTakenEffectInPart`.
