# Masks that kept a whole list

**Found by** a model-run outside test of deletes and updates.

**How it showed.** Some tens of DELETEs by a list of 150,000 tags ended all storage nodes, and again after their restart.

**Cause.** Each mask kept the whole list in every region, at about 100 bytes a value, and nothing counted masks.

**Fix.** A mask lists the series that match if that is shorter, and otherwise covers more and has the other rows written again. Covers stay encoded, and regions share equal lists, so that oversized manifests open. `MaskMemory` counts them for the node, and a crowded region compacts before its next correction. Refusing long lists was rejected, since the manual allows any condition.

**Test.** `CorrectionMemoryTest`
