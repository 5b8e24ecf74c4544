# A forced cancellation gave up its record at the first error

**Found by** an outside test of [the record of forced cancellations](a-forced-cancellation-left-no-trace.md).

**How it showed.** A bucket answered 503 for 2 s during `hand-over --cancel --force`. The command succeeded and recorded nothing. A running restore then committed, and both sites took writes.

**Cause.** Under `--force`, any failure of the folder was dropped.

**Fix.** A forced try repeats its record for 10 s, and the leader logs a warning if that still fails. A restore also [reads the latest round again](a-running-restore-missed-a-cancellation.md) before it serves.

**What remains.** `--force` exists for a site that cannot reach the folder, and such a site cannot tell the other anything. So a restore that ends before the next round still serves. The command's reply does not say that the record is missing, which it could.

**Tests.** `HandOverTest.aForcedCancellationIsRecordedAfterAPassingError`. `aForcedCancellationStopsARestoreDespiteALongOutage` is expected to fail.
