# A block committed rows that it could not store

**Found by** a model-run outside test of schema changes.

**How it showed.** The table served nobody for good, after a row had expired, with 300,000 rows, or on full disks.

**Cause.** The rows were sent after the commit, all at once, as writes that an owner may refuse.

**Fix.** Seals and room are checked under the hold, before the commit, and the rows go in small rounds. Blocks that 0.5.0 had left stuck finished 4 s after the upgrade. A row whose bucket was already sealed is left out, and the procedure's error says so.

**Test.** `BlockCommitTest.aRowThatExpiresBeforeTheCommitFailsItsBlock`, `aLargeBlockReachesEachOwnerInSmallRequests` and `aBlockOnFullDisksIsRefusedAndItsTableServes`
