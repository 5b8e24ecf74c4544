# A range behind a left join

**Found by.** A model-run outside test of the connectors.

**Symptom.** 1,785,828 kWh for 4,800, with the range on the right side of a `LEFT JOIN` on equal times.

**Cause.** `WeighedRange` did not follow the time into an outer join, though `WHERE` had made that join an inner one.

**Fix.** `OuterJoins` simplifies such joins before the range is read. If the join stays outer and a condition asks what it found, the rules for `EXISTS` apply.

**Test.** `TimeWeightedTest.noValueHoldsWhereRowsAreHidden` and `aStretchOfTimeIsNeverJustHidden`.
