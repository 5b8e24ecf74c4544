# Voters that are far apart

## The problem

With round trips of 1 s between three coordinators, the leader was lost and none was elected. In real processes behind delaying tunnels, a dead storage node's regions took no write for the 60 s that were tried.

**A wrong guess.** A review suspected a race in `SlowVotes`, which sets Ratis's longer wait from another thread than the one that reads it. By Ratis's source, a round that loses that race times out and is repeated at once with the flag set. It costs one round.

**The cause.** A poll had 0.4 s, so no poll was ever answered, and every voter took the others for gone. Patience could not grow, since it grows only on an answered poll.
A leader keeps a follower alive in Ratis only while polls find it present, and sends one heartbeat for each round trip. So whoever won lost the role again.

## Options

| Option | Outcome |
|---|---|
| An option for the election's wait | The default would still be wrong. |
| Double a poll's limit after each miss | Rejected on paper. A host that returns would be noticed seconds late. |
| Raise the shared patience | Rejected on paper. It falls again every 30 s, and a leader that alone is far away would be kept. |
| **Time the late answers too, and wait three round trips** | Chosen. A late answer is only timed, and never used. |

The lesser of the last two round trips counts, so a pause changes nothing. The leader gets only the round trip to the nearest majority, so two voters that are close still replace a far one.

The same script then had one election, and the regions took a write 3.0 s after the kill, with `--silence=3s`. That is one run. `ElectionTest.votersThatAreASecondApartKeepALeaderAndReplaceIt` timed out before the change.
Connections must open within 1.5 s, which is the next limit on distance.
