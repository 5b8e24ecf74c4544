# A twice-restored table refused writes

**Found** by a model-run outside test of the operator's tools. Writes that rely on a stored row got 503s for a minute.

**Cause.** A region knows an inherited staged correction by another table's id. A restore avoided only its direct source's id, so a second restore could return to the first id.

**Fix.** A restored table's id is above its source's, so no id recurs along a chain of restores.

**Test.** `WholeBackupTest.aRestoredTableGetsAHigherIdThanItsSource`.
