# A slow view blocked flushes after a compaction on request, and never filled beside updates

**Found** by a model-run outside test of upkeep.

**Cause.** `/admin/compact` ran a view's steps without `RollupStep`, so nothing interrupted them. Other steps were interrupted by each `UPDATE` and lost their work. They shrink when that happens, but not below one bucket.

**Fix.** Every step is watched. The work on a single bucket outlives its step (`BucketWork`), on pinned objects. The next step stores the result, unless a flush or a correction has touched that bucket. A slow step now holds up only its database's views, and no longer its compactions.

Making corrections wait for the step was rejected, since a tenant's expression can take any time.

**Test.** `SlowViewTest.aCompactionOnRequestHoldsUpNoFlush` and `oneSlowBucketIsStoredBesideUpdatesOfOthers`; `RollupTest.aBucketThatOutlivesItsStepIsStoredOnlyIfItsRowsAreUnchanged`.
