# Views that the catalog did not count

**Found by** a model-run outside test of limits and tenants.

**How it showed.** 48 materialized views with a computed constant of 1 MB ended the coordinators, and again after their restart.

**Cause.** The catalog's size left out rollups, whose stored queries hold computed constants. Each version of a table and each region had its own copy.

**Fix.** Rollups count, and the expressions of a new view are limited to 512 KiB, since every flush writes them again. A node keeps one copy of each query.

**Test.** `CatalogSizeTest.aViewsComputedConstantsCount`
