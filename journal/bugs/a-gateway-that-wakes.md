# A gateway that wakes, and runs what its clients gave up on

**Found by** a model-run outside test of the core.

**How it showed.** A gateway stalled for 6 or 20 s. Its clients timed out, hung up and corrected their rows through another gateway. On waking it stored the first values again,
over line protocol, `/sql` and PostgreSQL's protocol.

**Cause.** A request's deadline began when the gateway took it up, and it was sent before its socket was read again. Behind a long pipeline or a proxy, reading shows no hang-up at all.
A closed COPY's write and a schema change did not look for one.

**Fix.** After a gap of 3.5 s in its loop, a gateway closes every client's connection, also those that it accepts in its next poll (`StallGuard`). Writes and schema changes are sent only
after a fresh poll, so an overdue check always runs before them. A hang-up now abandons any statement that returns no rows, and a COPY.
Closing only the connections that had sent something was weighed. It needs to know when the backlog has been read, and a busy gateway never knows that.

**Tests.** `GatewayHttpTest.nothingThatWasSentDuringALongStallIsRun` and `aWriteWhoseClientLeftJustBeforeItCouldBeSentIsNotStored`. Both failed before the fix.

**Cost.** Such a stall ends idle sessions and open cursors too. Each write waits for one more turn of the gateway's loop.
