# Views that the catalog did not count

**Found by** a model-run outside test of limits and tenants.

**How it showed.** 48 materialized views with a computed constant of 1 MB ended the coordinators, and again after their restart.

**Cause.** The catalog's size left out rollups, whose stored queries hold computed constants. Each version of a table and each region had its own copy.

**Fix.** Rollups count, and the expressions of a new view are limited to 512 KiB, since every flush writes them again. A node keeps one copy of each query.

**Upgrading.** We twice ended the coordinators of a real 0.5.0 cluster in this way, and started its folder with 0.5.1 and the same memory. All nodes came up and served. New tables were refused until the views' tables were dropped with `PURGE`.

**Test.** `CatalogSizeTest.aViewsComputedConstantsCount`
