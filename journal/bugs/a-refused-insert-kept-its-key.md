# An INSERT that 0.6.0 refused kept its key at the next site

**Found by** a model-run outside test of site changes.

**How it showed.** A site on 0.6.0 had handed over, and answered a keyed `INSERT` with its 503. The client repeated it at the new site, and got a 409: "failed and may have stored rows".

**Cause.** 0.6.0 lets a try take its key during a hand-over, and notes any failed write as one that may have stored rows. A restore now inherits those notes. A leader of this release refuses the try before it has the key.

**Fix.** While a restore replays the archive's entries, `RefusedTries` notes each try that began after all leases had confirmed that they refuse writes. If the checkpoint still shows that hand-over, such a try stored nothing, and its key is left out.

**What was dropped.** Telling such a try by its error's text. An `INSERT` that was under way as the writes stopped has the same error, and may have stored rows on other owners.

**Limit.** The 409 stays wherever the replayed entries do not prove the try harmless. That includes a try before the first round of the restore's chain, since a whole catalog does not say when a key was taken.

**Tests.** `EarlierArchiveTest.aSiteThatStillRunsIsTakenOverByItsHandOversNameUnlessItHasCancelled` runs 0.6.0, and got the 409 before the fix. `HandOverTest.aKeyedInsertThatAHandOverCutShortDoesNotRunAtTheNextSite` and `aTryCountsAsRefusedOnlyBetweenTheLastLeasesWordAndACancellation` hold the other side.
`RefusedTriesTest` shows the fix in the simulator, and has the limit as a test that is expected to fail.
