# An accepted loss undid a DELETE

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, deleted rows were back and updated values undone, though the newest flush was whole.

**Cause.** Only the coordinator knew how much of the log a manifest held. `Salvage` took the newest manifest and the older folder's place in the log. Corrections are not logged, so the replay wrote over them.

**Fix.** A manifest records that place in a `FlushMark`: an epoch, and an entry of its owner's log. An owner that rewrites before its first flush keeps the mark that it found, and a split's children start with their parent's.
After an accepted loss, the leader flags the logs that each region replays, and the owner starts after the mark. Ordinary replays skip nothing.

**What failed.** The first mark was read by the coordinator, and was lost when an owner compacted before its first flush.
The second fix went by the ids of batches, which manifests hold since 0.5.0. A model-run outside test showed that a block's rows and records from before cluster version 5 have none.
Those were replayed while later records were skipped, which also undid plain writes. Skipping all up to the last known id would still miss a table that only blocks write to, since its manifests name no record at all.

**Cost.** 24 bytes a manifest.

**What stays.** A manifest of an earlier release has no mark. Its region skips the start of the log for as long as the manifest's batch ids show that it is flushed (`FlushedRecords`), and replays all the rest in order. That can undo a correction if a record without an id came before it, since no earlier release stored whether it had flushed such a record. The coordinator that accepts the loss, and the storage nodes, must run 0.5.1.

**Tests.** `LostFlushTest`, `LostPromiseTest`, `AcceptedLossTest.theOldLogDoesNotUndoALaterCorrection`. `LostFlushTest.aManifestWithoutAMarkKeepsItsCorrectionsOfRowsWithoutAnId` shows what stays.
