# A bucket's origin lost its offset in a query without WHERE

**Found by** a model-run test of the latest fixes. `time_bucket('1 day', time::date, $1)` beside `FILTER (WHERE time >= $1)` counted 18 rows, and the right 23 after a Describe.

**Cause.** The plan cache binds WHERE first and the rest later, and only the first part was bound again when a use left a parameter open.

**Fix.** A query with an untyped parameter anywhere outside WHERE is bound in one go. Such plans were never cached.

**Test.** `BucketParametersTest.anOriginKeepsItsOffsetInALaterUse`.
