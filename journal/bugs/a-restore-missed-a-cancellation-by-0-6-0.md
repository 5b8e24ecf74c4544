# A restore missed a cancellation by 0.6.0

**Found** by an outside test. A site on 0.6.0 handed over, cancelled and took more rows. A restore of `HISTORY@ROUND` before its next round succeeded without those rows, and both sites took writes.

**Cause.** Release 0.6.0 neither writes nor reads a hand-over's outcome, and the restore took the missing file for consent.

**Fix.** At first a restore refused the name of every hand-over at cluster version 6. That [went too far](a-hand-over-from-0-6-0-was-refused.md), and it now waits for the old site's next rounds.

**The same mistake elsewhere.** The tester suspected two more cases, and both showed:

- A cancelled hand-over's name was accepted during a later one, whose rounds may still lack writes. A hand-over now records the last round before it, and an earlier name is refused until it is complete.
- One 403 for the takeover's upload counted as a read-only bucket, so the old site could still cancel. An attach has written its claim there, so it now waits for the refusal to pass.
  A restore that copies was [mended later](a-refusal-was-taken-for-a-read-only-archive.md).

**Test.** `HandOverTest.aCancellationThatWasNotRecordedShowsInLaterRounds` and `aCancelledHandOversNameDoesNotStandForALaterOne`, `EarlierArchiveTest`, and `S3ArchiveTest.anAttachRecordsItsTakeoverThoughTheBucketRefusesThatOnce`.
