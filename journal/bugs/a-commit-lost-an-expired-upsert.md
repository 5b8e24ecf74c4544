# A commit lost an expired upsert

**Found by** a model-run outside check of clients' histories.

**How it showed.** A block committed, but the materialized view never counted its upserted row, which had expired meanwhile.

**Cause.** `BlockHold` tested only the block's plain writes against the sealed times.

**Fix.** It tests the rows of the block's correction too.

**Test.** `BlockCommitTest.aRowThatExpiresBeforeTheCommitFailsItsBlock`.
