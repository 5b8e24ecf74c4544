# A test that counted turns measured speed

**Found by** a test run on a very busy machine, where `GatewayHttpTest.aBusyLoopAcceptsAllWaitingConnectionsAtOnce` timed out. On one core beside four spinning loops it did so in 1 of 4 runs.

**Cause.** It gave the loop ten turns to accept 100 connections and to answer a request on each. `SharedLoop` ends a turn after 2 ms of requests by the wall clock, so slow answers used the turns up. With 1 ms added to each request it fails on a quiet machine too.

**Fix.** Only the last connection sends a request. The connections, the turns and the wait are unchanged.

**Test.** The same. It passes with the added millisecond and in 12 of 12 runs on the shared core, and still fails if the listener accepts one connection a turn.
