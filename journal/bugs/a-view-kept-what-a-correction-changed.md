# A materialized view kept what a correction changed, without a word

**Found by** a model-run outside test.

**Showed.** Under a TTL of 30 days, `DELETE ... WHERE v > 1000` and `UPDATE ... SET v = 0` succeeded, and the daily view's total stayed 10,009 for 10. The bad row was 40 days old.

**Cause.** Its bucket outlives the row. Two sets of rows can give the same sum, and a correction by a field treats them differently, so the right bucket cannot be known.

**Fix.** The reply has a notice that names the views and the time before which they are unchanged. A refusal would have stopped every correction without a lower bound on the time, even on a table too young to have expired rows.
`SparedBuckets` goes by the schema and the statement's range, and reads nothing. So the notice may come where the view has no such bucket. A `DELETE` by tags and time gets it only if it covers an expired period in part.

**Test.** `SparedBucketsTest`, which failed before.
