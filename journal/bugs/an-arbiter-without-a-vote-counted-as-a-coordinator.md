# An arbiter without a vote counted as a coordinator

**Found by** reading, while [letting the arbiter leave](an-arbiters-rack-stopped-failovers.md), and shown on real Raft members.

**Showed.** An arbiter ran, but had never been made a voter. Two coordinators committed a change, and one of them came back on an old disk. It learnt the term from the other, which then died. It and the third elected a leader that lacked the change.

**Cause.** Before a vote, a starting coordinator needs fresh answers from both peers (S15). `PeerWatch.isBestOfAll` passed on the arbiter's answer too, and the guard only counted to two.

**Fix.** `OldDiskGuard.isBestOfAll` itself leaves the arbiter out. `ElectionTest` then showed that one election had relied on the mistake: that of an arbiter whose leader died while adding it. A coordinator whose own disk is current now votes on the arbiter as in plain Raft.

**Test.** `ArbiterTest.withoutAVoteItsWordDoesNotReplaceACoordinators`.
