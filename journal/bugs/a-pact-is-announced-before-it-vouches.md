# A pact is announced before it vouches

**Found by** a model-run outside test of the core, in 2 runs of 2, at 48 s and 50 s. A restart at 57 s passed.

**How it showed.** A follower's host fell silent. At 46 s both other coordinators logged that they "may now restart, one at a time". The leader was restarted 2 to 4 s later,
and there was no leader until the silent host returned. Nothing was lost.

**Cause, from reading the code.** The leader always has an append outstanding to the silent peer, which ends only at `PeerLink.TIMEOUT`, 5 s. Until then `Absences.promise` gives 0,
so the follower's pact does not vouch. `Absences.leaveOut` logs its line when the pact is proposed, not when it vouches.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** None yet. The gap depends on when the last append began, so a test that is expected to fail could pass by chance.
