# A query waited 10 s for a greeting that was lost

**Found** by an outside test whose firewall reset one end of a new connection.

**Cause.** A caller may send nothing between its hello and the answer, so no keep-alive showed that the other end was gone.

**Fix.** The kernel probes a connection each second until it is greeted. Its calls then go to the usual connection. The query was answered after 1.0 s.

**Test.** `NettyNetworkTest.bulkCallsShareTheUsualConnectionToAHostThatTakesNoNewOnes` holds the second half. The first needs a firewall, and was checked with the outside test.
