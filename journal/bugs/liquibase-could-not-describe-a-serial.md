# Liquibase could not describe a serial

**Found by** a model-run outside test of the fixes to the catalog.

**Showed.** `generateChangelog` failed on a table with a serial column.

**Cause.** It calls `pg_sequence_last_value`, which was unknown.

**Fix.** That function gives NULL, as those for other unknown counts do.

**Test.** `CatalogQueriesTest.theAnswersArePostgresOwn`.
