# A failed cancellation still counted

**Found** by an outside test, which stalled a bucket's uploads for 12 s during `hand-over --cancel`. Two sites then held 110 and 150 of 160 acknowledged rows.

**Cause.** The cancellation fails after 10 s, but its upload can land later. A repeated hand-over keeps its number and never reads the outcome, so the restore that it names is refused. A restore without the round records no takeover, and the next cancellation passes.

**Open.** A hand-over should take a new number once a cancellation was tried. Reading the outcome is not enough, since the upload can land after the read.

**Test.** `HandOverTest`, expected to fail.
