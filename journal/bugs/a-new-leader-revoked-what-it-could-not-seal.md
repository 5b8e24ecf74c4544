# A new leader revoked what it could not seal

Found by `RecoveryTest.aSplitRevokesNoLeaseInVainAndServiceReturnsSoonAfterItsHeal`, when a change elsewhere shifted its random numbers. It failed 4 of 40 seeds.

**Cause.** A split took the leader's host and one more. The new leader judged the old one's host at once, but gave all others a full period, so
a disk node that it had never heard counted as able to seal. The lease was revoked, and its regions waited for the heal.

**Fix.** A lease is revoked for silence only when enough of its replicas have answered this leader. The first check waits 10 ms for them.

**Cost.** Those 10 ms, when a leader's host fails.
