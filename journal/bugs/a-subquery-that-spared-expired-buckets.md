# A subquery that spared expired buckets

**Found by.** A model-run outside test of changes to rows, and a model-run review.

**Symptom.** A `DELETE` by `lower((SELECT ...))` or by pairs of tags left a materialized view's expired buckets.

**Cause.** Subqueries were run first only in a few kinds of syntax. Elsewhere the statement became a join.

**Fix.** Bound subqueries are run wherever they stand. If one cannot be spelled out, such a `DELETE` is refused.

**Test.** `StatedMeaningTest.aDeleteByTagsReachesExpiredBucketsInAnySpelling`.
