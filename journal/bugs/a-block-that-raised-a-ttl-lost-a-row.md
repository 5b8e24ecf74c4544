# A block that raised a TTL lost a row

**Found** by reading the code. A block raises a TTL, and inserts a row that is about to expire under the old one. The commit succeeds, and the row is never seen.

**Cause.** The commit hides for good what has expired by then, which can include the block's own rows.

**Fix.** Such a commit fails with `40001`.

**Test.** `ExpiryBoundariesTest.aBlockThatRaisesATtlLosesNoRowThatExpiresOnItsWay`.
