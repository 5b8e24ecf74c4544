# After UNDROP, the quota of series refused the table's own

**Found by** an outside test of the operator's tools.

**How it showed.** With 80 series under a `max_series` of 100, `DROP TABLE` and `UNDROP TABLE`, or a reload in a transaction, got 60 of the same 80 lines a 400 for an hour.

**Cause.** Series were counted by their table's id, and those statements give a table a new id. The old id's series stayed counted, though they take no memory on any storage node.

**Fix.** Each table's series are kept apart. When room is short, those of tables that no longer exist are forgotten. Counting by the table's name would have broken a rename in the same way.

**Test.** `QuotasTest.theSeriesOfATableThatIsDroppedAndBroughtBackCountOnce`.
