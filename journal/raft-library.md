# Ratis, over our own connections, behind a guard

## Problem

The coordinators need a replicated log. Writing Raft is a known way to lose data, so it had to be a library. But Raft assumes
that a disk never forgets, and Tallow promises to survive a coordinator that returns with an empty or restored disk.

## The libraries

These trials were made before the design, on three processes over loopback, and most of them once.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 |
|---|---|---|
| One commit, p50 | 1.8 ms | 1.5-1.7 ms |
| Leader killed, to the next commit, median of 12 | 717 ms | 464 ms |
| Jars | 22 MB, shaded | 77 MB, with old unshaded Netty and Guava |
| Stale reads from a woken leader | 13 of 15 | 0 of 15 |
| A and B commit 500 entries while C is down; A dies; B returns with an old disk | All 500 lost | All 500 lost |

JRaft did better and Ratis was chosen all the same, for its dependencies. Neither is safe alone, so the choice mattered less than
what goes around it: reads that decide anything go through the log, and a guard keeps rule S15.

## The transport

The first guard, a prototype, was an interceptor on Ratis's gRPC server. It needed a workaround for gRPC's back-off (18 s to
recover after a long outage), and it saw only incoming calls, so it could not stop a forgetful member from voting for itself.

Ratis's transport is an interface of four calls. Implementing it on Tallow's own connections took one small class for each
direction. The guard now sees both directions, and Raft shares the nodes' TLS and cluster check. gRPC was not built into Tallow,
so the two were not measured side by side. Three things had to be added:

- **A follower that lost entries never caught up.** Ratis only ever raises a follower's match index. With an empty disk it finds
  its way by luck; with an old disk that ends in abandoned entries it loops for ever. The sender now lowers the index. The first
  tests passed with that line removed, which showed that they missed the case; the test added for it hangs without the line.
- **No heartbeat passes an append** with Ratis's plain appender, so a slow sync on the followers would depose the leader. While an
  append waits, answers to the guard's polls count as signs of life.
- **Ratis does not sync a received snapshot** before it drops the log that the snapshot replaces. Tallow does.

With the guard's term floor and its vote check switched off, both variants of the old-disk test fail.

## Elections

The guard has each member poll the others every 50 ms. That also tells the followers when the leader is gone. Times run from the
fault to a new leader that has applied its first entry: six faults each, on a shared machine with a load average of 85 to 135 on 32 cores.

| | Killed | Stalled |
|---|---|---|
| Stand at once if the leader's port refuses; else Ratis's random 400-700 ms | 169-230 ms | 477-888 ms, and once over 2 s |
| Stand at once when both followers have lost the leader (8106f91) | 164-208 ms | 559-742 ms |

In the second, only the follower with the better log stands, so the vote cannot split. A split is the likely cause of the 2 s
case, but its logs were not kept. One follower alone cannot force an election, so a one-way partition disturbs nothing. The polls
cost about 0.02 cores on each coordinator.

## Snapshots

The first rule was a snapshot every 4,096 entries or 32 MB. After a million procedures a cold start took 9.3 s, against 2.7 s
before them: entries had grown with the burst, and about 30 MB of them were replayed by a cold JVM. Now a snapshot is taken when the
log since the last one reaches 2 MB or half of that snapshot, whichever is more (963a82c). It is encoded and written in the background.

## Failed disks

Tried by hand on a leader with a file system of its own. Frozen with `fsfreeze`, it fell silent, and a schema change sent at that
moment succeeded after 3.3 s. Filled up, it exited with "No space left on device", and none of 60 schema changes failed.

## A mistake: the cluster's id

`tallow cluster up` at first gave every node the cluster's id as a flag, to save a round of asking. Coordinators that had all lost
their disks would then have come back as the same cluster with an empty catalog, and disk nodes delete what the catalog does not
know. The flag is gone (3cc2d3c). Only coordinators that all belong to no cluster make an id, so they found a new one, and the old
nodes refuse them.
