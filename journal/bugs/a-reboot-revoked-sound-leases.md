# A reboot revoked sound leases

**Found** by a model-run outside test of the fix for [a copy under the same names](a-copy-under-the-same-names.md), which had caused it. No release has it.

**How it showed.** A lone coordinator's host and another lost power, and only the first returned. The third had never failed, and served nothing until the second was back.

**Cause.** The rebooted leader might be a copy, so it revoked every lease. This one's log had one silent and one restarted replica, and could not be sealed.

**Fix.** All of a copy's nodes are new processes. So one whose boot id is on record, and that registers with this coordinator, is its own.
Storage nodes now register too when no probe has come for 2 s. The leader waits up to 3 s for those that hold leases or copies, and forgets only the others.

**Rejected.** Sparing the leases that cannot be sealed would give a copy routes to its original's nodes. Trusting every address once one node has called would give it all nodes for one wrong name.

**Cost.** Up to 3 s more without a leader after a reboot, if a node stays down. A storage node of 0.3.0, or one that is silent for those 3 s, still loses its lease.

**Tests.** `RebootedCoordinatorsTest.anOwnerKeepsServingThoughItsLogCouldNotBeSealed`, and `aNodeThatDoesNotCallIsForgottenAndLosesItsLease` for the rule that remains.
