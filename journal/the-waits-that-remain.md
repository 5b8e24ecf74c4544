# The waits that remain

In a few cases a cluster waits for a node or for room, for longer than the promises allow. This page says for each whether going on would be unsafe.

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

## Full disks without a reserve, and no coordinators

A write has had its 503. Replica X has synced its entry, and the other replicas' syncs fail, though a failed sync may have stored it. A query can end its wait in two ways.

- **It shows the write.** Then the owner dies, and X's host is lost. If the others did not store the entry, a row that was read is gone.
- **It leaves the write out.** Then no later seal may keep the entry, so that decision must be stored, and only X can store it. Suppose that the owner dies, X is rolled back to before that record, and the others find the entry after a restart.
  The disks now look as if the syncs had worked and the write had been acknowledged. The seal must keep it, so it appears after its 503 and after a query has missed it.

We tried the second way, by taking the wait out. The simulator's sum went from 1 to 11 with no write in between (`WithdrawnWritesTest.noQueryMissesAWriteThatCannotBeWithdrawn`).

Where a quorum of disks is merely full, each could still store [a note of the withdrawal](withdrawing-entries.md). But at cluster version 5 the next leader may run 0.5.0, whose seal reads no notes.
Disks that hide the noted entry do not help, since the seal takes the longest log, and one replica may have been rolled back or run 0.5.0. So this case can be ended safely, but only by a cluster version that shuts out 0.5.0.
[An attempt](the-waits-that-safety-needs.md#full-disks-without-the-coordinators) ended the wait of queries, but stopped writes.

## Before cluster version 5

Until that version is on, the next leader may run 0.4.0. Nodes may therefore do only what is safe under its rules.

- **A released region.** The leader may have committed, just before it went away, that the region goes to any node C with the old owner's log up to the release. No running node need have heard of that, and the next leader carries it out.
  Writes that the old owner or any node but C took meanwhile are lost, and nobody can know C.
- **A write that full disks refuse.** Such a leader seals at the longest log and cannot read a withdrawal, so it replays the write. The test above fails at version 4 in the same way.

Binding every later leader to other rules is what turning on version 5 does, so that is the only safe end to these two waits.

## A wait that has ended

A lone coordinator's moves and splits now [finish without it](bugs/a-move-waited-for-a-lone-coordinator.md).
