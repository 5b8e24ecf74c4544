# One tenant held what the others needed

**Found** by a model-run outside test of tenants' isolation. One tenant's empty tables took every region. Seven tenants' idle cursors stopped all queries of a gateway, and cancelling them freed nothing. A test of the clients added 2,000 idle PostgreSQL sessions, which locked out even the root token.

**Cause.** Regions and connections had one count for all. Each tenant leaves half of the memory that it finds, which after a few is nothing. Stopping a job released nothing until its client came back.

**Fix.** A database may take three quarters of the regions that the others leave; half, as for the catalog's bytes, would cost a cluster with one database more. `IdleResults` closes waiting results once they hold three quarters of the memory,
since no fixed share survives enough tenants. An interrupted statement's rows are dropped at once. `Places` lets a newcomer to a full port displace whoever has most, so one tenant can still use every connection.

**Cost.** A cluster's only database gets three quarters of the regions. A cursor or a connection of the heaviest tenant can be closed under it.

**Wrong guess.** The first tests of idle and cancelled cursors passed without the fix, because a plain cursor holds only its small first page. They now sort.

**Test.** `CatalogSizeTest.oneDatabaseLeavesRegionsForOthers`, `PlacesTest`, and the cases of idle and cancelled cursors and of idle sessions in `TenantMemoryTest`.
