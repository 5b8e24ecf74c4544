# The arbiter's leaving could stop elections

**Found by** a model-run outside test of [letting the arbiter leave](an-arbiters-rack-stopped-failovers.md). No release had these.

| Showed | Cause | Fix |
|---|---|---|
| A follower died as a restarted arbiter lost its vote, and three voters elected nobody | The arbiter went by the rule for three, and waited for every coordinator | Two coordinators are always enough for it. A removal also waits until all four are admitted. |
| The next leader could never give the vote back | Ratis kept its appender for the arbiter | That leader hands over first |
| After an upgrade, a disk from before the arbiter overruled two sound voters | The record of 0.5.0 has no index, and counted as index 0 | Only a longer log overrules such a record, and it is rewritten |

The second led to a hole in S15. Ratis lets a leader that is elected in mid-change go by the new voters at once, so two could decide while no third knew of the leaving.
A follower now takes that entry only once a third voter has stopped counting on the arbiter. An arbiter that missed the entry learns of it from its polls.

More cases [came later](an-arbiter-outside-its-own-log-stopped-elections.md). If a coordinator dies within the removal and another coordinator restarts, the group can wait for the dead one, as three voters do.

**Tests.** `ArbiterTest`: `anArbiterThatRestartsWhileItLeaves*`, `aDiskFromBeforeTheArbiter*` and `twoDecideNothingUntilAThirdKnowsOfTheLeaving`.
