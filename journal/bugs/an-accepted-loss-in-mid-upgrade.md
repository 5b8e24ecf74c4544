# An accepted loss in mid-upgrade

**Found** by a model's reading of the [earlier fix](an-accepted-loss-reused-ids.md), which skipped lost ids and epochs only with cluster version 4 on.

**How it showed.** At version 3, after four lost restarts with a flush each and `accept-loss`, the table's region never served again.
With one lost restart it passed by luck: a reused lease id is fenced, and the second lease took the region past the lost epoch.

**Fix.** The acceptance turns version 4 on, and the coordinator's refusal says so beforehand. The skip no longer depends on a disk node showing the loss,
since the first to ask may have no stamp. The file `accept-loss` stays until the skip has committed, and leases wait as long.

**Rejected.** Older records can raise ids and epochs, but not the index. Waiting until every node on record has the version would hang on a node that is gone,
and the record is the older folder's. Writing the record at version 3 would let `roll` go back to a release that cannot read it.

**Cost.** There is no way back to 0.3.0 after an accepted loss. A storage node of 0.3.0 gets no lease until it is restarted from this release, and the leader's log names it.
`tallow cluster roll` waits for it, so that takes `restart`, or `down` and `up`.

**Tests.** `AcceptedLossTest.norIsItInTheMiddleOfAnUpgrade`, `OldCatalogGuardTest`.
