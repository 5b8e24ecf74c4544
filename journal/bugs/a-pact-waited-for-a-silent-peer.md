# A pact waited for calls to a silent peer

**Found by** an outside test of [the earlier pact](../the-waits-that-safety-needs.md). Without an arbiter, a restart 4 s after a host's loss still stopped all failovers.

**Cause.** A member gave its promise only once its calls to the absent peer had ended, and those take 5 s to time out. Before that, it waited 2 s even for a peer whose port refused connections.

**Fix.** A call no longer holds the promise back. Its reply is dropped if the promise has been given meanwhile, which the network might have done too, so S15 is unchanged. A message from that peer which Raft is working on still holds it back.
The pact is proposed half a second after both have given the peer up, or at once if its port refuses.

These are the seconds from a following coordinator's host being lost until both pacts stand. The cluster had four hosts on one busy machine, and each case ran three times.

| The host's processes are | Before | After |
|---|---|---|
| Frozen | 5.5 to 5.7 | 1.8 to 1.9 |
| Killed | 2.4 to 2.7 | 0.6 to 0.7 |

**Cost.** A coordinator that pauses for about a second is now left out, until it answers again.

**A second bug,** found by a review. Three witnesses are enough for an early pact only if none shares a coordinator's host, and that was judged by addresses. In containers, or with two network cards, a witness on the holder's host passed.
The loss of that host would then have left a pact that nobody could void. The hosts' labels now decide.

**Tests.** `RatisConsensusTest.aPactWaitsForNoCallToTheAbsentMemberAndDropsItsLateReply` and `AbsencesTest.aWitnessWithAnAddressOfItsOwnMayStillShareAMembersHost`.
The test that is expected to fail now cuts the links before it stops the first member, since a pact could otherwise stand before the second has stopped.
