# Two releases in one cluster

## Problem

The manual offered `cluster roll` for upgrades, but two builds could not safely run together. Messages were written by position, so
a component inserted in the middle was misread without an error, and one added at the end was dropped without an error. A new
`Change` stopped every older coordinator. A step was stored under its class's name, so moving a class broke stored data.

## Options

None of these was timed against the others; they differ in what can go wrong.

| Option | Against it |
|---|---|
| Keep positions, and write each message at a version that the two ends agree on, as Kafka does | A call is encoded before its connection has been greeted, and one encoded catalog serves all gateways. Both would need a copy for each version. |
| Tags, and skip unknown ones, as Protocol Buffers does | An old storage node would ignore a new filter in a scan, and give a wrong answer. |
| A number on every component | Some 700 annotations that say nothing until the first rename. |
| **Tags from names, pinned by a listing; defaults are not sent; an unknown tag is refused** | Three bytes for each component that is set, where there was one for every component and four for each record. |

With the last, a new build's messages are the old build's messages until a new component is used. When one is used too early, the
old node refuses it. Components that are only advice are marked as hints, carry a length, and are skipped.

Stored records need more, because a refusal comes too late there. So the leader checks each request and each record against the
cluster's version before it logs anything. The check walks the value by reflection, and runs only while the cluster is behind the leader's build.

## A wrong first step

A node's range of versions was first put into `NodeIdentity`. But the leader makes up an identity when a probe shows a new boot id,
and would have given the restarted node its own range. A node that had just been taken back would then have counted as upgraded. The
range is now a record of its own, valid only for the boot id that reported it.

## A new cluster of two builds

A new cluster first started at its leader's newest version. `tallow check promises --other-build` starts its nodes on both builds, and passed twice, by the luck of which
coordinator won. With seed 7102 the newer one won, and the other two stopped at its first entry. A new cluster now starts at the oldest version, and rises by itself once all its coordinators
have reported the newest and no older node has been seen. That it is new is kept in Raft, since a first leader that died in that second left the cluster at the old version.
