# Refilled prepared statements and silent COPYs stopped all writes

**Found** as what [an earlier fix](prepared-statements-stopped-all-writes.md) had left.

**Showed.** Tenants that kept connecting and preparing filled a gateway's memory for bodies again after each look of `LastingMemory`. COPYs whose clients sent nothing more could fill it for good.

**Cause.** Memory counted as kept only once it had been held through a whole second. And a COPY has a reservation of its own, which was not watched.

**Fix.** Prepared statements count as soon as they are made, so room is made at the message that passes the limit. A COPY counts once it has waited a second for its client.

**Limits.** New connections with half-sent messages can still hold the memory for up to two seconds each, as any flood of bodies from several tenants can.

**Tests.** `LastingMemoryTest.preparedStatementsCountAtOnce` and `TenantMemoryTest.silentCopiesOfManyTenantsLeaveRoomForWrites`.
