# A deposed leader sent a snapshot in its successor's term

**Found** by a model-run outside test, in which [a new arbiter refused the leader](../taking-the-arbiters-vote-away.md) after a hand-over amid a snapshot.

**Cause.** Ratis stamps each chunk with the sender's term of the moment. The recipient then takes the sender for that term's leader, and refuses the true one. A voter forgets that at its next time-out, but an arbiter that is being added has none.

**Fix.** `RatisSender` sends a chunk only in the term in which this member led.

**Test.** `ElectionTest.aDeposedLeaderSendsNoSnapshotInItsSuccessorsTerm` sends such a chunk itself, since the race is narrow.
