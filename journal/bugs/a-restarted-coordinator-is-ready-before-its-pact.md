# A restarted coordinator is ready before its pact

**Found by** a model-run outside test of the core, in 2 runs of 2. With 5 s more between the restarts, 4 restarts of 4 passed.

**How it showed.** One coordinator's host had been silent for 55 s. A second coordinator was restarted. Once `/ready` gave 200, a schema change had succeeded and `system.nodes` showed it `up`,
the third was restarted. There was then no leader until the silent host returned. Nothing was lost.

**Cause.** A pact lives in its holder's memory. A restarted coordinator makes a new one only after it is admitted. `PactWitnesses.choose` then waits 500 ms for the silent host's disk node,
and the partner must promise before the pact vouches. Neither `CoordinatorNode.isReady` nor `PeerWatch.members` waits for that, so for about a second every signal says to go on.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** None yet. On real processes the gap is a race, so a test that is expected to fail could pass by chance.
