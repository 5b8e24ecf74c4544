# The waits that safety needs

**Problem.** A node's regions must serve again within 30 s of its death. The guarantees listed five cases in which they wait without a limit. One of them, for coordinators without an arbiter, struck on any number of hosts.
Each was examined again: can the wait end without a risk to acknowledged data?

The fault model is that of S12 and S15. Any node may restart, and one may come back with an older disk. A node that is silent may still be running. Safety never rests on a clock.
Each proof gives two histories that look the same to every node that answers, and in one of which going on loses data. No rule can then go on in the other.

## Coordinators without an arbiter

A and B run, and C is away. B restarts.

**Shortened.** B needs only A's word once the two have a pact, which was made after 45 s. Safety never depended on that time. It only put off the case in which a pact cannot be ended: its holder's host dies while it has three witnesses or none.
With four witnesses a pact outlives any one host, so it is now made after 2 s. That takes disk nodes on four hosts or racks.
Three witnesses do as well if none shares a coordinator's host, as in three large racks.
It is also made after 2 s if C's port refuses connections while every disk node answers. C will then come back as a restarted member, which needs both others even without a pact.
The refusal alone [was not enough](bugs/a-rejecting-firewall-left-two-coordinators-without-a-leader.md).

| Option | |
|---|---|
| A pact after 2 s, always | On three hosts, a short cut would leave a pact behind, and the loss of its holder's host just then would stop two members that could have gone on. |
| A pact after 2 s, with four witnesses | Chosen |
| No delay at all | A late poll would then bind two members to shun a sound third. |
| [Seats](two-coordinators-of-three.md) | They close the gap, but every commit waits for the slower follower. |
| A restarted process proves its disk current, by a mark in its kernel's memory | [Searched, and unsafe](#the-mark) |

The 2 s have [since become half a second](bugs/a-pact-waited-for-a-silent-peer.md), and a pact no longer waits for calls to C.

**What remains** is a restart before the pact stands, up to about 2 s after C's failure, or a restart of both. No delay can close that gap, since B may fail at the same instant as C.

| History | A | B | Disk nodes |
|---|---|---|---|
| Entry n was never proposed | Up to n − 1 | Up to n − 1 | Nothing |
| B and C committed n, and B's disk was rolled back | Up to n − 1 | Up to n − 1 | Nothing |

To tell these apart, a third party must hear of each commit or of each member's absence before the commit counts. The arbiter is that party, and seats are the same at a higher price. So after a reboot, the wait is needed while a commit takes only two voters.

### The mark

Where only B's process has restarted, its kernel could remember what the folder must hold. We added such a mark to `GuardModel`, and searched every state. The change and its revert are in the history.

| The mark holds | Result |
|---|---|
| The term, the vote and the log's end | **Two leaders in one term.** The member counts as current, but has forgotten its promise to shun a peer. |
| Those, and all pacts and promises | Safe in 2,952,327 states, if only disks go back |
| The same, and a snapshot of the host includes its memory | **Two leaders in one term** |

The last case is an ordinary precaution: stop the coordinator, take a snapshot of the running machine, and later go back to it. Today's rule survives that, since the process starts afterwards and trusts nothing.
Any other proof that is kept on B's host goes back with that host too, and so does the monotonic clock by which a mark could expire. The mark would thus end a wait by allowing a loss, and we left it out.

Disk nodes could witness each election in place of each commit. A leader that has not restarted could then rule out a commit by B and C. We did not build that: it helps only if both B and C were followers, and every election would need disk nodes.

## A silent replica beside a restarted one

On three hosts, a log lies on X, Y and H. H is silent, and X has restarted. [The proof](two-coordinators-of-three.md#why-the-blackout-still-stops) is the same with disks for voters:
"X and H acknowledged entry n, and X was rolled back" looks to X and Y like "n was never written". A fourth host ends the wait, since a write then counts on three.

## A damaged last entry

Entry n is damaged on X, and Y and Z lack it and have restarted.

| History | X | Y and Z |
|---|---|---|
| Only X got n, so it was never acknowledged | n, damaged | Up to n − 1 |
| X and Y acknowledged n, and Y was rolled back | n, damaged | Up to n − 1 |

In the second history the row is lost whatever is done, by two faults. So a seal would break no promise, but it would hide that loss, and Y's newer disk may still exist. An operator decides, with `force-seal`.

## An arbiter beside a coordinator

Four voters decide by three. Two that are left cannot know that the other two are dead and not merely cut off. If two could decide, both halves of a split would. The wait can only be prevented, and `tallow cluster status` names the risk.

## Full disks without the coordinators

A write is on one disk of its log, the others are full, and no coordinator runs. Its client has had an error. A query that leaves the row out would be wrong if the owner then died, since the seal may keep the entry.
A query that shows it would be wrong if that one disk were lost. Only a record that outlives both the owner and that disk can decide, and neither the other disks nor the coordinators can take one.
`WithdrawnWritesTest.noQueryMissesAWriteThatCannotBeWithdrawn` shows the first half.

That proves the wait for disks whose syncs fail (`queriesGoOnWithoutTheCoordinatorsToo`).

**Disks that are merely full** can still create an empty file, so there the wait is not needed for safety. We built a withdrawal without coordinators, and reverted it.
The writer syncs a note on a quorum of replicas, checks that each is still unfenced, and then lets queries go on. Each replica repeats its notes when it is fenced, and the seal ends the log at the first.

| In `WithdrawnWritesTest`, with no coordinator | Today | With notes |
|---|---|---|
| A query while the disks are full (`orIfTheDisksAreMerelyFull`) | 503 | Right |
| A write once they have room (`roomAloneEndsThatWaitAndWritesGoOn`) | Stored | **503** |

A seal that ends at the note would drop any later entry, so the writer can acknowledge nothing until a coordinator has recorded the gap. Today either room or a coordinator ends the wait. With notes, all of that node's writes need both.
To go on writing, the writer would need a gap that the catalog does not know. Seals would have to return several segments, and checkpoints and moves, which read a live log by the catalog's segments, would have to wait for that record.
We did not attempt that change to S8, S12 and S26.

## A full disk that cannot take a log's last entries

On three hosts, a log lies on X and H because Y is full, and H dies. Y now takes [only the entries that may lack a quorum](bugs/a-long-log-did-not-fit-a-full-disk.md). The wait remains if even those do not fit, or if Y's writes fail.

| History | X holds | If the seal keeps entry n | If it leaves n out |
|---|---|---|---|
| Only X got n | Up to n | Queries return n, X is rolled back, and H returns. A row that was read is gone. | Right |
| X and H acknowledged n | Up to n | Right | An acknowledged row is lost |

So entry n needs a second disk before the region serves.

## On the real processes

`blackout_without_one_host_serves_nothing` is the case of two restarted coordinators, and behind it that of a silent replica beside a restarted one. `damaged_unacknowledged_entry_blocks_failover` is that of the damaged last entry.
Both scripts were run again on three hosts, and both still wait, as these proofs require. While there is a leader, the old owner's `doubt` in `system.nodes` says what its failover waits for.
