# Renaming a turbine destroyed its history

**Found** by a model-run outside test of rows and views. The manual said to insert the rows under the new key and delete the old ones. That removed the turbine's expired buckets from its views.

**Cause.** A `DELETE` by tags covers expired buckets, as it must, but no `INSERT` can copy them.

**Fix.** The recipe gives both statements one range of live times. Earlier buckets stay under the old name.

**Test.** `ExpiryBoundariesTest.renamingASeriesAsTheManualSaysKeepsItsExpiredBuckets`.
