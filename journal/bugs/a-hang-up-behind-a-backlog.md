# A killed driver's batch, stored a minute later

**Found by** a model-run outside test of the clients. 0.3.0 also goes on storing a dead client's rows.

**Showed as** 7,437 rows that appeared 58 to 120 s after their loader was killed, and undid a correction. There was no proxy and no fault.

**Cause.** A hang-up travels behind all that the client has sent, and megabytes of that can wait in the dead client's own machine.
The gateway read them at the pace of their subqueries, and held all replies back, so nothing provoked a reset. Each piece got a fresh deadline.

**Fix.** `HangUpProbe` sends a few bytes, which the dead client's machine answers with a reset. That ends the connection as any hang-up does.

| The connection has | It is sent | When |
|---|---|---|
| A batch that grows, or unread bytes behind a batch or a statement | `ParameterStatus` with the unchanged `server_encoding` | Every 0.1 s, and before a full piece is stored |
| A COPY that is large enough to store before its end | The notice `COPY is under way` | Every second, and as it begins to store a piece |

No probe is written while the last one has not left, so probes alone never stop the gateway from reading a client that only writes.
Such a client needs none: closing with unread bytes sends a reset at once.

**The same elsewhere.** A raw client filled its socket and closed it, on a loaded machine. Rows that came after the close:

| Backlog | Before | After |
|---|---|---|
| Plain INSERTs in one batch | 11,651 after 3.2 s | None |
| COPY, four runs | 215,000 within 1.6 s, in two runs | None |
| Queries behind a slow `INSERT ... SELECT` | Its row, after 1 s | None |
| Simple queries, or a Sync after each INSERT | One within 0.1 s, whose reply provoked the reset | The same |

**Not chosen.** A `ParameterStatus` during COPY would be invisible, but by its source lib/pq drops the connection on one. A deadline for a whole batch would refuse slow ones whose client is there.
Reading further ahead only lets a live client send more.

**Cost.** 26 bytes a probe. psql prints the notices, and pgjdbc keeps them as warnings. Probes restart a driver's read time-out.

**Left.** A write can still leave between the hang-up and the reset: for one period and a round trip.
HTTP has [probes of its own](a-hang-up-behind-a-message-that-is-still-arriving.md).

**Tests.** `HiddenHangUpTest`, and the three tests of probes in `PostgresServerTest`.
