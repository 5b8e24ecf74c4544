# Rights to what did not exist

**Found by** a lead from model-run testing of the clients. `has_table_privilege` and `has_database_privilege` were true for missing objects and for another tenant's. No access followed from it.

**Cause.** They ignored every argument but the privilege, and answered for the session's database.

**Fix.** `Privileges` looks up the role, the object and the column. As in PostgreSQL, an unknown name is an error and an unknown oid gives NULL. So does an unknown name that is not constant.
Another tenant's database gives false, whether or not it exists. A token that only writes is not told which tables exist.

**A regression.** The error first came while binding, so a guard such as `CASE WHEN to_regclass('t') IS NULL` did not keep it away. A model-run outside test found that.
The call now becomes an expression that fails only at a row that needs it (`Calls.failing`). It uses an operation that storage nodes of 0.3.0 know, so they fail at the same rows, with another message.

**Tests.** `CatalogQueriesTest`, against PostgreSQL, and `AccessTest.aTenantIsToldOfNoRightsToAnothersDatabase`.

**Cost.** Like the catalog, these functions now need the coordinators to answer about a table, and know only the tables of the session's database.
