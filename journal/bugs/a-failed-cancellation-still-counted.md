# A failed cancellation still counted

**Found** by an outside test, which stalled a bucket's uploads for 12 s during `hand-over --cancel`. Two sites then held 110 and 150 of 160 acknowledged rows.

**Cause.** The cancellation fails after 10 s, but its upload can land later. A repeated hand-over keeps its number and never reads the outcome, so the restore that it names is refused. A restore without the round records no takeover, and the next cancellation passes.

**Fix.** Each try to cancel commits a number before it writes, and has a file of its own (S30). A restore always records its takeover, in the first file that is not cancelled.

| Option | Why not |
|---|---|
| A repeated hand-over reads the outcome | The upload can land after the read. |
| A repeated hand-over takes a new number, as first planned | A restore without the round needs no repeated hand-over, and still recorded nothing. And a takeover under the old number would be forgotten. |
| Refuse every restore from a moment whose hand-over is marked cancelled | A site that is lost just after a cancellation could not be restored. |

A try costs one more commit, and one more file than the try before it.

**The same mistake elsewhere.** A restore took any lasting error of its own upload for a folder that it may not write, and served unrecorded. It now waits, unless the store says that the write is forbidden. And `restore --all` looked for a cancellation only when it looked the round up, and not when its procedure began.

**Test.** `HandOverTest.oneSiteServesWheneverAFailedCancellationLands` lands the upload before each step. The tests beside it have the other cases, and `S3ArchiveTest` stalls the upload to a real bucket.
