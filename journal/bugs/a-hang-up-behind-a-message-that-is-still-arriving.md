# A hang-up behind a message that is still arriving

**Found by** a model-run outside test of the probes for dead clients. A model found the same in COPY and HTTP while fixing it.

**How it showed.** A pipeline sent two `INSERT`s of 15,000 rows over a link of 100 KB/s, and its client was killed after 1 s. The first was stored 7 s later, and undid a correction.

**Cause.** Probes began only once a whole message had been handled, and the hang-up waited behind the second statement.
A small COPY had none, and their timer stayed off for the rest of its query text. HTTP had none at all.

**Fix for PostgreSQL.** `HangUpProbe` sees the socket's bytes, before TLS. It probes after each 0.1 s that ends with bytes which came behind the last message taken up, or with replies that wait for a Sync.
A small COPY gets its notices once its data has been coming for a second.

**Fix for HTTP.** A request that took over 0.1 s to arrive, with more bytes behind it, gets the `H` of its reply at once (`EarlyBytes`). It then waits as long again, and at most 0.5 s, for the reset.
While a request runs with bytes behind it, one more byte of `HTTP/1.1 ` goes out each second. The tenth probe makes them a `102 Processing`, and they begin again.
Without that, an `INSERT ... SELECT` of some seconds, whose client had filled the sockets and closed, undid a correction on real processes. With it the correction stayed, with TLS too.

**Measured** on real processes, with the client in a network namespace behind 100 KB/s, killed after 1.5 s:

| Client | Before | After |
|---|---|---|
| libpq's pipeline, two simple queries, or a COPY and a query | 15,000 rows, and the correction undone | None |
| Two pipelined requests to `/write` or `/sql` | The same | None |
| One request to `/write` | None, since the hang-up follows its last byte | |

psql, pgjdbc, psycopg 2 and 3 and asyncpg took the probes over that link, with and without TLS, during large statements and parameters, a COPY, and a COPY that had failed.
A second run, with psycopg's pipeline and the two HTTP cases, lost the correction in all three before the fix and in none after it, nor with TLS. curl, Chromium and a live pipelining client got their usual replies.

**Not chosen.** Interim HTTP replies, or an early byte, during every slow upload: clients and proxies may stop sending on them, and only a client that pipelines needs one.

**Cost.** psql prints notices for a slow COPY of any size. Pipelined HTTP requests that arrive slowly wait up to 0.5 s. A client that pipelines behind a statement of over 10 s must skip interim replies, as HTTP/1.1 requires.

**Left.** HTTP's reset is missed if the round trip is longer than the wait, and is not provoked if no byte of the next request has come when the first one begins.
HTTP/1.0 has no interim replies, so its probes end after nine. The long round trip is a known issue, and has no test yet.

**Tests.** `PostgresServerTest.aClientIsProbedWhileALargeMessageArrives` and the two after it, `HangUpProbeTest` and `PipelinedHangUpTest`.
