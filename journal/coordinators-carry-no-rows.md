# Coordinators carry no rows

## The problem

A node that lost a peer tried the leader as a relay in half of its searches, and a relay that worked once was tried first from then on.
On cold links only coordinators have a warm path to everyone. In a prototype's run of real nodes as eight hosts at 100,000 samples/s, only the leader's host was let through for 3 s. Its traffic rose from 1.3 to 31 Mbit/s.
That this began [the collapse on 960 hosts](storms-on-a-thousand-hosts.md) is likely, but unproven.

## Options

| Option | Outcome |
|---|---|
| A coordinator refuses to relay anything but pings | Rejected on paper. A search is a ping, so the caller would choose the coordinator and then have every call refused. A node of 0.5.1 would stay on that path. |
| Callers leave out the addresses of coordinators | Rejected on paper. Addresses move. And a cut is only known once some detour works, so a gateway that reaches only coordinators would go on passing its health check. |
| Followers still relay the leader's own calls | Rejected on paper. Orders are the largest part of a storm, and Raft shares those links. |
| **A voter says what it is in its answer, and then serves as a witness** | Chosen. The field is a hint, so it needs no cluster version. |

A witness carries probes as well as pings. A leader that reaches only its followers needs 6 s to find itself cut off and hand over, and by reading it would give up on all nodes after 5 s without probes.

The leader used to be the relay that every node knew. In its place, the leader suggests disk nodes as soon as a node misses a peer that the leader hears. Before, it waited until a cut had been reported, which takes 3 s.

Of the 15 cases of `RelayTest`, 11 failed before the change, with appends, scans and schema changes passing through coordinators. `DoubtfulHostTest` and `DetectionTest` pass unchanged.

The price is that a node which the cluster has never known cannot join while it is cut from the leader. It knows only coordinators, and no probe brings it other relays.

## Observers

The third observer of a silent node was drawn from the whole cluster. Among a thousand hosts its link is nearly always cold, yet one miss counts against the node.
It now comes from the node's cell, and has the other role, since storage and disk nodes deal with each other. The followers stay observers, since they keep connections to all nodes.

## A busy leader stays

A prototype with 1,000 stand-in hosts behind 200 Mbit/s had four runs aborted by hand-overs, because leading made each host slow in turn. Staying did not clear the backlog by itself: that took fewer messages.
The prototype never handed over for slowness. We kept the hand-over for a slow disk, since all coordinators sync the same entries, and leading cannot make one disk stand out.
A leader of several cells whose host is really late now stays until its round trip passes 0.4 s, when [its followers replace it](voters-far-apart.md).
