# Counts that did not spill

**Found by.** A model-run outside test of queries.

**Symptom.** 600,000 groups with `count(*)` were refused for lack of the gateway's memory, while the same groups with `mode()` went to disk.

**Cause.** Only aggregates that sort their rows could spill.

**Fix.** Once its groups fill a third of the memory, `HashedGroups` sorts the remaining rows on disk.

**Test.** `SpillingTest.rowsThatDoNotFitGoToDisk`.
