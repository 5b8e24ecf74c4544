# A driver's cancel was ignored at another gateway

**Found** by a model-run outside test of the clients, as a lead. On two real gateways the query ran on for 57 s, until its time-out.

**Cause.** A driver cancels on a new connection, which a load balancer may send anywhere. Each gateway knew only its own sessions' keys.

**Fix.** From cluster version 4 on, `SessionKeys` passes an unknown key to the other gateways, and closes the connection once they have answered. A cancel needs no token, so at most 32 are passed on at once, and they share one list of gateways for a second.

**Wrong guess.** The first test passed without the fix, since a time-out has the same code as a cancel.

**Test.** `RunningQueriesTest.aDriversCancelMayReachAnotherGateway`.
