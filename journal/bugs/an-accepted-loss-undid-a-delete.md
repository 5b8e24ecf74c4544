# An accepted loss undid a DELETE

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, deleted rows were back and updated values undone, though the newest flush was whole.

**Cause.** Only the coordinator knew how much of the log a manifest held. `Salvage` took the newest manifest and the older folder's place in the log. Corrections are not logged, so the replay wrote over them.

**Fix.** A manifest records that place in a `FlushMark`, and `LostFlushes` commits the two together. The mark follows the manifest's contents, which earlier releases ignore.

**Rejected.** A new section needs a new cluster version. Skipping entries during every replay would be unsafe for a restored region, whose manifest comes from another log.

**Cost.** 24 bytes a manifest.

**What stays.** A manifest has no mark if an earlier release wrote it, or an owner that compacted before its first flush. The old replay then applies.

**Tests.** `AcceptedLossTest.theOldLogDoesNotUndoALaterCorrection` and the test after it.
