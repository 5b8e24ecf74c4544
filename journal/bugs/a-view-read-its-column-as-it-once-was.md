# A view read its column as it once was

**Found** by a model-run outside test of rows and views. A view that was made beside `SET DEFAULT` ignored the default, and one over a widened `NUMERIC` failed with an overflow.

**Cause.** A rollup is bound once. Its creation compared only ids and names, and a later change compared only the type's name.

**Fix.** `Rollups.readAlike` serves both checks. The request for a view carries the columns as they were bound.

**Test.** `ViewEqualsQueryTest`.
