# An accepted loss reused ids

**Found** by a model-run outside test of the operator's tools. After a lone coordinator went on from an older folder with `accept-loss`, a new database showed a lost one's rows, or was "not found".

**Cause.** It gave out ids and indexes again. The storage node took the new table's region for one that it had open, and the gateway ignored a catalog older than its own.

**Fix.** When a disk node shows the loss, the leader commits `HistorySkipped`, which puts ids and the index a million past all that the node has seen, and revokes every lease. Gateways then get the whole catalog.
Schema changes wait until a disk node has asked. Ending nodes that see the index fall would miss a small loss, which the start's own changes cover up.

That first left epochs out. A model-run outside test of the fix saw newly acknowledged rows replaced by lost ones: objects are named by epoch and sequence,
so a new flush used a lost flush's names, and the disk nodes kept the bytes that they had. Each region's next epoch now skips as well.
The skip is added to the region's own epoch, since a restored region's may be above any common floor.

**Cost.** A new record and a new component of `Tenure`, so the skip needs cluster version 4, [which it turns on](an-accepted-loss-in-mid-upgrade.md).

**Test.** `AcceptedLossTest`.
