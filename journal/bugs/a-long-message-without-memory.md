# A long message without memory closed its connection

**Found by** model-run outside tests of the clients: the closed connection, and once a COPY that ended for lack of memory without its count of stored rows.

**How it showed.** With a tenant's memory for bodies taken, psql, psycopg 2 and 3, asyncpg and pgjdbc lost their sessions on a statement or parameter of 3 MB.
All but psql reported only a broken connection, since they were still sending when it closed.

**Cause.** The decoder charges a message of over 10 KB at its header, and had no way to fail one message. A COPY that was ended so, or by a message past the limit, got only "earlier statements may have taken effect".
A connection that was closed for keeping too much got no account at all. The one sighting was not captured, so which of these it was is not known.

**Fix.** The decoder drops the body, and hands on a `Message` that fails when it is read. It thus fails in its turn, and as any other message of a batch or a COPY does.
Both reasons for which the connection still ends go through `Stage.lastError`, which now asks the COPY for its count. Nothing that waits is begun after that.

**Measured** on real processes: all five drivers get the error `53000`, and run their next statement in the same session.

**Not chosen.** Waiting for memory: a connection that is not read hides a hang-up.

**Tests.** `PostgresServerTest.aMessageThatFindsNoMemoryFailsAlone` and the three of `EndedCopyTest`. All failed before the fix.
