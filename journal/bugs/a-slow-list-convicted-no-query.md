# A slow list of nodes convicted no query

**Found** by reading the code, and shown in the simulator.

**Cause.** To tell a node's death from its host's, `Backstop` asked the leader for the host's other nodes, and gave up after a second. A longer wait proves nothing, since the host may be back by then.

**Fix.** A conviction takes two deaths, so the gateway asks for the list at the first, and waits 10 s. At the second it pings the host at once. If no fresh list comes, it pings again a second later, and convicts if both were answered.

**Cost.** One listing for each gateway that loses a scan, at most every 10 s. If even that list is late, the next death convicts.

**Test.** `BlamedQueryTest.itIsRefusedAlsoIfTheLeaderIsSlowToListTheNodes`, and its counterpart for a whole host.
