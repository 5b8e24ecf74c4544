# An UPDATE saw part of a block

**Found by** a model-run outside test of the core promises.

**How it showed.** An `UPDATE` added up two subqueries while blocks moved amounts between their tables, and stored 5 where the sum was always 0.

**Cause.** Each subquery was bound apart, to the tables' versions of its own moment.

**Fix.** `EarlySubqueries` runs them all against the versions to which the statement is bound.

**Test.** `CorrectionsBesideWritersTest.subqueriesSeeAllOfABlockOrNone`, which was written after the fix.
