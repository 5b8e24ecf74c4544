# Collectors waited for a slow backup

**Found** by a model-run outside test of the operator's tools. A line with a new field got a 503 while a `DROP COLUMN` waited for a last pass.

**Cause.** The statement waited for up to 10 s with the table's lock, which the new field needs.

**Fix.** While a write's own schema change is queued in that database, the statement gives the pass up after one try of 1 s. That uses one of the backup's 16 passes.

**Test.** `BackupsUnderChangeTest.aNewFieldDoesNotWaitBehindAChangeThatWaitsForASlowCopy`.
