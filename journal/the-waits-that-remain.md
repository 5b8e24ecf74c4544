# The waits that remain

In a few cases a cluster waits for a node or for room, for longer than the promises allow. This page says for each whether going on would be unsafe. These are arguments on paper, and nothing new was built for them.

Going on is unsafe if two histories look alike to all nodes that run, and what ends the wait in one gives a wrong answer in the other. Any one host's disks may have been rolled back.

## Going on would be unsafe

| Wait | The harmless history | The history that looks the same |
|---|---|---|
| On three hosts, a failover waits for silent replica H, since replica X has restarted | Entry n was never written | X and H acknowledged n before Y had it, and X was rolled back. A seal loses n. |
| An entry is damaged on its only disk, and the other two have restarted | It was never acknowledged | It was, and the second copy was rolled back. Leaving it out hides a loss, so an operator decides with `force-seal`. |
| On three hosts, coordinators X and Y have restarted while H is down | Both have their disks | X and H committed a change while Y was down, and X was rolled back. Electing a leader loses that change. |
| Of three hosts H is dead, and Y's disk is too full to take the log that X has | X keeps its disk | Queries return entries that only X has, and X is then rolled back. Rows that were read are gone. Leaving those entries out loses the ones that X and H acknowledged. |
| A move waits for absent coordinators, since its table is marked for a drop or a truncation | The statement never committed | It committed and was acknowledged. The successor would serve removed rows, and acknowledge writes into a discarded region. |

The first wait ends if a write needs all three disks, with `--log-quorum 3/3`. [We measured that](three-of-four.md): one slow disk raised the p99 of writes from 89 to 975 ms.
A fourth host ends the first two waits, and an arbiter on it ends the third.

## An attempt was given up

Without an arbiter, one coordinator restarts within 50 s of another's death. [Seats](two-coordinators-of-three.md) were built and searched, and did end that wait.
But they stop commits in a case that goes on today, and make every commit wait for the slower follower.

## No proof, and no attempt

- **Full disks without a reserve, and no coordinators.** A query cannot just leave out the write that is in doubt, since a later seal takes the longest log and would show it.
  Full disks can still store [the note of a withdrawal](withdrawing-entries.md). A quorum of such notes might replace the coordinators' record, but every seal would have to read them, which needs a new cluster version.
- **A lone coordinator goes away during a move or a split.** It [names no successor](moves-without-a-leader.md), since it may lose that promise with its folder, and would then reopen the parent without the children's rows.
  `accept-loss` would first have to find such children and their logs on the disks.
- **The same waits before cluster version 5.** Nodes of 0.4.0 know neither withdrawals nor successors. Finishing the upgrade ends these waits.
