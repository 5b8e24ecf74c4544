# A prepared change that ran twice

**Found by** a model-run outside test of the connectors.

**Showed.** After a collector had added a field, one call of a prepared `UPDATE ... RETURNING *` turned 800 into 200 where it should have halved it.

**Cause.** The gateway compared the columns of the result after the commit. Drivers take that error to mean that nothing ran, and repeat the statement.

**Fix.** The portal gives its check to the session, and the engine calls it before a change is carried out. Queries that take advisory locks do the same.

**Test.** `OneOutcomeTest.aPreparedChangeRunsOnceThoughItsColumnsChange`.

**Wrong guess.** We expected pgjdbc to repeat an `UPDATE` for a changed query behind it in the same text. It reports the error instead, which says that the earlier statement took effect.
