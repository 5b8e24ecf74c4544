# A copy of a cluster destroyed the original's rows

**Found** by a model-run outside test of the operator's tools. A cold copy of all folders was started at other addresses, with its own `--coordinators`, while the original ran. The original lost rows.

**Cause.** The copy's leader probed the nodes at the addresses in its state. They had the same cluster id, took it for a coordinator that had moved, and obeyed it.

**Fix.** Rule S17. Coordinators move one at a time, so a leader that is elsewhere together with most of the others first forgets every node's address and revokes every lease.
Counting the list alone was not enough: a coordinator that stayed may have a list that is merely old.

That first bound only the leader. A model-run outside test of the fix wrote to a copy's gateway before the copy had a leader: a follower served the catalog from its snapshot,
and the rows went to the original's storage nodes. A follower that is elsewhere with most others now serves no catalog.

**Cost.** Running nodes no longer follow a lone coordinator to a new address. They must be restarted with the new list.

**What stays.** A copy [under the same names](a-copy-under-the-same-names.md) needed more. [The random faults](look-alikes-among-the-faults.md) have the rule too.

**Test.** `MovedCoordinatorsTest.copiesOfThemLeaveTheOriginalsNodesAlone` and `FollowerCatalogTest`.
