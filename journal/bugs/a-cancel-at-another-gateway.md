# A driver's cancel was ignored at another gateway

**Found** by a model-run outside test of the clients, as a lead. On two real gateways the query ran on for 57 s, until its time-out.

**Cause.** A driver cancels on a new connection, which a load balancer may send anywhere. Each gateway knew only its own sessions' keys.

**Fix.** From cluster version 4 on, `SessionKeys` passes an unknown key to the other gateways, and closes the connection once they have answered. A cancel needs no token, so at most 32 are passed on at once, and they share one list of gateways for a second.

**Wrong guess.** The first test passed without the fix, since a time-out has the same code as a cancel.

**Test.** `RunningQueriesTest.aDriversCancelMayReachAnotherGateway`.

## While the coordinators are away

**Found** by a model-run outside test of that fix. With the coordinators paused, a gateway that had never listed the others dropped the cancel.

**Cause.** The list was fetched only when it was needed.

**Fix.** The leader's probes name the gateways, 16 at a time (`Probe.Gateways`). A cancel goes to those at once, and to newer ones if the leader can list them.

**Rejected.** Listing on a timer, or at each change: every gateway would fetch every node. Gateways that greet each other: a connection for each pair.

**Test.** `CancelWithoutCoordinatorsTest`.

**Cost.** Up to 16 addresses in each probe of a gateway.

## At a gateway that has just joined

**Found** by a model's reading of that fix: naming takes half a second for each 16 gateways, and the simulator showed a cancel lost in that time.

**Fix.** A complete catalog lists the gateways. A new one greets three of them, and tries others until three have answered. A gateway answers a cancel with those that have greeted it, and the sender tells each of them once.
Greetings are forgotten after enough probes for the leader to have named everyone twice, so never while it is away.

**Not chosen.** Serving only once the others know: a gateway could not start without a leader. An address in the cancel key: it leaves 16 bits of secret, and lets strangers choose whom a gateway calls.

**Cost.** Three connections at a gateway's start, and the addresses in each complete catalog. All of it is of cluster version 4.

**Left.** Gateways that are in none of each other's lists, and reach no common third, have nobody to learn from.

**Tests.** In `CancelAtANewGatewayTest`, `itReachesOneThatJoinedJustBefore` and `itReachesManyThatJoinedTogether` fail without the greetings. `itReachesOneThatNobodyKnows` is expected to fail.

The greetings shift every simulated schedule. `DoubtfulHostTest.aSplitFromMostHostsIsWaitedOutForHalfAMinute` then demanded a failover though no cut-off owner's log could be sealed.
It now checks each seed from its own onward, until one has such a log. The shift also showed [a drop that was dated twice](a-drop-dated-twice.md).
