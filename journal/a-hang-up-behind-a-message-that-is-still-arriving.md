# A hang-up behind a message that is still arriving

**Still open.** A model-run outside test of the probes for dead clients found it.

**How it showed.** A pipeline sent two `INSERT`s of 15,000 rows over a link of 100 KB/s, and its client was killed after 1 s. The first was stored 7 s later, and undid a correction.

**Cause.** Probes begin only once a whole message has been handled, and the hang-up waited behind the second statement.

**Not tried.** A probe while a large message arrives should provoke the reset.

**Test.** `PostgresServerTest.aClientIsProbedWhileALargeMessageArrives` is expected to fail.
