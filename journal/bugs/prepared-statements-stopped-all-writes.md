# Prepared statements stopped all writes

**Found by** a model-run outside test of the clients. Five tenants prepared statements on 15 connections until refused, and went idle. Every write to that gateway then got a 503, and so did the root token's request to drop their tokens.

**Cause.** Prepared statements are charged to the memory for bodies while their connection lives. Each tenant leaves half of what it finds, so five leave nothing, and nothing ended it.

**Fix.** `LastingMemory` looks each second at what connections have kept since its last look, half-sent messages included. Past three quarters of that memory, the tenant that keeps most loses its largest connection.

**Rejected.** A budget of their own, in which the same five would stop every driver that prepares. Counting only idle connections, which a ping evades.

**Tests.** `LastingMemoryTest`, which still passes if no connection is watched. `TenantMemoryTest.idlePreparedStatementsOfManyTenantsLeaveRoomForWrites` does not.

**Later.** [Refills and silent COPYs](refills-and-silent-copies-stopped-all-writes.md) got past this.
