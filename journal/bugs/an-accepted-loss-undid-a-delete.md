# An accepted loss undid a DELETE

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, deleted rows were back and updated values undone, though the newest flush was whole.

**Cause.** Only the coordinator knew how much of the log a manifest held. `Salvage` took the newest manifest and the older folder's place in the log. Corrections are not logged, so the replay wrote over them.

**Fix.** Since 0.5.0, a manifest names the epoch of its last flush, that flush's latest batches, and the latest deadline among the earlier ones (S9). That shows which log records it holds.
After an accepted loss, the leader marks the logs that each region replays, and the owner skips such records. Ordinary replays skip nothing.

**What failed.** Our first fix added the place in the log to each new manifest. That missed the manifests of 0.5.0, and those of an owner that compacted before its first flush, so it was taken out again.

**Limits.** The coordinator that accepts the loss, and the storage nodes, must run 0.5.1. A region that had over 32,768 batches under way at its last flush can skip a few later ones.

**Tests.** `AcceptedLossTest.theOldLogDoesNotUndoALaterCorrection` and the test after it; `LostPromiseTest`.
