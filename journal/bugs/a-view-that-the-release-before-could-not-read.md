# A view that the release before could not read

**Found by.** A model-run outside test of upgrades.

**Symptom.** Before cluster version 5 was on, a view with `integral()` was stored. After going back, 0.4.0 could not read it.

**Cause.** Only functions that storage nodes must know waited for version 5.

**Fix.** `CREATE VIEW` also waits if it names a function that only the gateway of 0.5.0 added. The list comes from comparing the two binders' names, and each was tried on 0.4.0. Plain queries may still use them.

**Test.** `StoredViewsTest.aViewWaitsForVersionFiveIfTheReleaseBeforeCannotReadIt`.
