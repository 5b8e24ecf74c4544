# The recipe for swapping tables lost rows

**Found by** a model-run outside test of schema changes and of the manual.

**How it showed.** Acknowledged rows reached the old table after the swap. The copy stopped at a row that had just expired, and it passed over a row's old fields if another field had been written since.

**Cause.** Regions confirmed a version while earlier writes were in the log, and gateways sent a write's later rounds to the renamed table. Each piece of a copy went by its own time. `DO NOTHING` skips whole rows.

**Fix.** A region confirms after those writes, and such a write's rest gets a 503. A statement's rows go by the time at which it began. The recipe merges with `coalesce`, which is now stored in pieces too, and drops the table in a step of its own.

**Test.** `SwapRecipeTest`; `BlockCommitTest.aSwapIsAnsweredAfterTheWritesThatAreInTheLog` and `noPartOfAWriteReachesARenamedTable`
