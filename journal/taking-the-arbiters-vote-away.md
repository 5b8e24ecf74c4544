# Taking the arbiter's vote away

An arbiter that comes to share a rack with a coordinator makes [that rack's loss stop failovers](bugs/an-arbiters-rack-stopped-failovers.md).
For 0.5.1 the leader was taught to remove such an arbiter from the Raft group, and to add it again once it was apart. That was undone before the release.

## What was built

- Rule S15 lets a starting voter trust any peer that knows of four voters, and such a peer could now be out of date. So each answer gave the index at which the arbiter last did or did not vote. A search of a small model found that rule safe.
- Ratis lets a leader that is elected in mid-change go by the new voters at once, which the model did not. So a follower took the removal only once a third voter knew of it.
- 0.5.0 waits for an arbiter without a vote. So the vote came back while any voter ran that release.

## What failed

Three model-run outside tests in a row found regressions. Those of the first two were fixed, and the last test's finds came mostly from those fixes.

| Showed | Cause | What was tried |
|---|---|---|
| A follower died as a restarted arbiter lost its vote, and three voters elected nobody | The arbiter waited for every coordinator | Two were made enough for it |
| The next leader could never give the vote back | Ratis kept its appender for the arbiter | That leader handed over first |
| After an upgrade, an old disk overruled two sound voters | The record of 0.5.0 has no index | Only a longer log overruled it |
| An arbiter restarted on a log that left it out, and three voters elected nobody | Ratis refuses all votes on such a member | A private method of Ratis was called by reflection |
| The leader died when only the arbiter had the removal, with the same result | The arbiter could not stand, and voted for no shorter log | It was sent only entries that a follower had |
| A roll back to 0.5.0 waited for ever | 0.5.0 calls an arbiter `up` only if it votes | The vote was given back |
| A new arbiter refused the leader, and got no vote | The hand-over came amid a snapshot. By reading, Ratis stamps a chunk with the sender's current term, although another leads in it. | Nothing |
| The vote did not come back for 0.5.0 | The hand-over chose a voter of that release | Nothing |
| Two voters stayed `catching_up`, and once there was no leader for 33 s | The arbiter was removed while the only voter of 0.5.0 restarted | Nothing |

`RaftFaultsTest` also hung once on a loaded machine, with the seed that kept removing the arbiter. The cause was not found.

## Decision

The removal began by itself, and could stop elections after one fault with no warning. The old bug needs a placement that the status names as a risk, and moving the arbiter cures it. So an arbiter keeps its vote.

These parts stand alone, and stayed. An arbiter that never got a vote [does not count as a coordinator](bugs/an-arbiter-without-a-vote-counted-as-a-coordinator.md), is no rack risk, and [does not hold up a roll](bugs/a-roll-waited-for-an-arbiter-without-a-vote.md).

Another attempt should come with a new cluster version, which ends all the cases of mixed releases. It could also be an operator's command that retires the arbiter for good, since Ratis expects a removed member to stop.
