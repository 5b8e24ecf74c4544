# A new cluster served at version 2

**Found** by a model-run outside test of the operator's tools. A waiting set-up job got a final error for a `SERIAL` column.

**Cause.** A new cluster rises to the newest version once all coordinators have reported their builds. It served before that.

**Fix.** Until then, a cluster without databases answers schema changes, new tokens and restores with a 503. `cluster up` waits until the leader lists the coordinators that it started.

**Test.** `UpgradeTest.aNewClusterTakesNoDatabaseBeforeItHasRisen`.
