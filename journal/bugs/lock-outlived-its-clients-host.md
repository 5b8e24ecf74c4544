# A lock outlived its client's host

**Found** by a model-run outside test of recorded histories. A client died while its host was cut off. Its table refused inserts 100 s later.

**Cause.** Clients' sockets had Linux's default keep-alive, of two hours.

**Fix.** A PostgreSQL connection is probed after 20 s of silence, and closed after 40 s without an answer or after seven retransmissions in a row.

**Test.** `LocksTest.aGatewayAsksWithinSecondsWhetherASilentClientLives` checks the kernel's timer. No test covers the retransmissions.
