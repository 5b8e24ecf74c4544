# A failed commit shortened a TTL

**Found by** a model-run outside test, on real processes. The manual had admitted the first half.

**Showed.** A `COMMIT` timed out in the queue, and another client then wrote a row of six days ago. The commit ran afterwards, and its TTL of one day expired that row. After the undrop window it was gone.
A failed commit also dropped a materialized view or shortened its TTL. That cannot be undone, and a view may hold years that its table no longer has.

**Cause.** The leader asks whether the client still waits only for a block that holds a table. [Earlier fixes](a-swap-without-rows-landed-late.md) held the tables that lose rows or names. An age removes rows too, and a materialized view's buckets belong to its table, which kept its own name.

**Fix.** `BlockPlan.losesValues` also counts a shorter TTL, and a view that is dropped, renamed or given a shorter TTL.

**Test.** `OneOutcomeTest.aCommitThatTimedOutRemovesNoRowsByAgeAndNoBuckets`, whose five cases all failed before.

**Cost.** Such a transaction holds its table for one round trip, and is rolled back if a region cannot open. A lone statement is not affected.

**Kept.** A plain view holds no data, so a failed commit may still drop or replace one. So may a lone statement or a block under a key make any change after a time-out, as promise 2 allows.
