# A range in each branch of a UNION was refused

**Found by** a model-run outside test.

**Showed.** Two branches with the same subquery as their bound were refused as having different ranges. `time_bucket_gapfill` over branches with the same constant range said that it needed a start and a finish. The manual allows both.

**Cause.** Each branch's subquery has columns of its own, so the bounds never looked equal. Gap filling did not look into unions.

**Fix.** `EqualRanges` compares the subqueries' values once they have run, and refuses only if those differ. Gap filling takes a range that all branches share, also through `DISTINCT`.

**Tests.** Three cases of `TimeWeightedTest.noValueHoldsWhereRowsAreHidden`, which failed before, and `WeighingLawsTest`.
