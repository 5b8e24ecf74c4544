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
| A restarted process proves its disk current, by a mark in its kernel's memory | Not built. It covers no reboot, and a snapshot of a machine's memory defeats it. |

The 2 s have [since become half a second](bugs/a-pact-waited-for-a-silent-peer.md), and a pact no longer waits for calls to C.

**What remains** is a restart before the pact stands, up to about 2 s after C's failure, or a restart of both. No delay can close that gap, since B may fail at the same instant as C.

| History | A | B | Disk nodes |
|---|---|---|---|
| Entry n was never proposed | Up to n − 1 | Up to n − 1 | Nothing |
| B and C committed n, and B's disk was rolled back | Up to n − 1 | Up to n − 1 | Nothing |

To tell these apart, a third party must hear of each commit or of each member's absence before the commit counts. The arbiter is that party, and seats are the same at a higher price. So after a reboot, the wait is needed while a commit takes only two voters. Where only B's process has restarted, the mark above could end it, and that is still not built.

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

That proves the wait for disks whose syncs fail, which is the case of the test that is expected to fail. Disks that are merely full can still create an empty file, so a quorum of them could record a withdrawal, if the seal read such notes.
That was not built. In its simple form the writer could acknowledge nothing more until the coordinators returned, even once there was room, so it would trade one region's queries for a whole node's writes.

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
