# Ties under an aggregate

**Found by** a lead from model-run testing of the clients. Over 1.4 million rows, `count(*)` of a subquery with `FETCH FIRST 6 ROWS WITH TIES` was refused for memory, though the subquery alone answered.

**Cause.** `WITH TIES` is a filter on ranks under a sort, and [the planner knew it](sorts-that-could-not-be-cut.md) only with that sort. An aggregate needs no order, so the sort was gone, and the ranks were computed over the whole table.

**Fix.** `FirstRanks` knows the filter itself, also with further conditions.

**Test.** `LimitsTest.rowsWithTiesNeedNotFitInMemoryUnderAnAggregate`.
