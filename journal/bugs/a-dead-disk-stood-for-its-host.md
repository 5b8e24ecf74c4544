# A dead disk stood for its host

**Found by** a model-run outside test of the core, in 2 runs of 2.

**How it showed.** Three hosts had two disk nodes each. The first disk node of one host died, and later another host. When a second coordinator restarted 55 s after that,
there was no leader until the dead disk node returned, though its host had a sound one. Nothing was lost.

**Cause.** `PactWitnesses.choose` kept the first disk node of each host or rack before it asked who answers. So the dead one was a witness, and only one witness of three could uphold the pact.

**Fix.** It asks every disk node of those hosts or racks, and takes from each the first that answers. A pact still has at most one witness in each, and counts as before, so S15 is unchanged.

**Cost.** Each choice sends one small request to each of those disk nodes. When the choice within a host changes, the next review replaces the pact, and for a second or so the partner cannot restart.

**Tests.** `PactWitnessesTest.aDeadDiskMakesWayForAnotherOfItsHost` failed before the fix. `noHostHasTwoWitnessesThoughOnlyItsDisksAnswer` passes before and after it, and holds the witnesses apart.
