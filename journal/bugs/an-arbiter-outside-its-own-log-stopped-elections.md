# An arbiter that its own log left out stopped elections and rolls

**Found by** a model-run outside test of [letting the arbiter leave](an-arbiters-rack-stopped-failovers.md). The third and the last case were found while fixing the others. Only the last is in a release.

| Showed | Cause | Fix |
|---|---|---|
| A follower died in the removal, and the arbiter restarted. Three voters elected nobody. | Ratis refuses all votes on a member that starts on a log without it | `RatisInbox` starts such a member when it is asked for a vote, and keeps it from standing |
| The same with a folder from when the arbiter had no vote | The same | The same |
| The leader died when only the arbiter had the removal. Three voters elected nobody. | The arbiter could not stand, and voted for no shorter log | `LeavingOrder` sends it only entries that a follower has |
| A roll back to 0.5.0 waited for the arbiter for ever | 0.5.0 calls an arbiter `up` only if it votes | An arbiter that has lost its vote gets it back while a voter runs 0.5.0 |
| So did a roll forward from 0.5.0, if the arbiter had no vote | The same | `cluster roll` does not wait for that arbiter |

**Why the leaving stays.** Undoing it would have ended the first four. But then the plain loss of one rack stops every failover, and the operator has no way out. These needed a second fault, a death within milliseconds or a roll back, and each had a small fix.

**Cost.** Back on 0.5.0, the loss of the shared rack stops failovers, as it always did there. That is the safer side, since 0.5.0 [takes the word](an-arbiter-without-a-vote-counted-as-a-coordinator.md) of an arbiter without a vote for a coordinator's.
An arbiter that never voted gets no vote, so a trial of 0.5.1 leaves such a cluster as it was.

**Tests.** `ArbiterTest`: `anArbiterVotesOnADiskFromWhenItHadNoVote`, `electsIfTheLeaderDiesWhileOnlyTheArbiterCouldHearOfTheLeaving` and `getsALostVoteBackWhileAVoterRunsAnEarlierRelease`.
