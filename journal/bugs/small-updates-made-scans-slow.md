# Small updates made every scan slow

**Found** by a model-run outside test of fleets. After 600 updates of one row each, a scan of 60,000 rows took 20 to 30 times the processor time.

**Cause.** Each update adds a mask and a run. The one compaction that follows 12 corrections always found a tiny merge, and never reached the rewrite that is due at 64 masks. A scan tested every mask for every series.

**Fix.** Masks at their limit go before merges, unless 24 runs can be merged. Always putting masks first was not tried: an update that masks thirty runs would then starve the merges.
`MaskIndex` finds the masks of a series by one of its tags.

**Test.** `CorrectionTest.aStreamOfSmallUpdatesLeavesFewMasksAndFewRuns` and `MaskIndexTest`.
