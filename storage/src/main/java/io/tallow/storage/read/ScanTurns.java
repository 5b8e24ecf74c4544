package io.tallow.storage.read;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.RestingTurns;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs a scan's turns on the workers. Once it has used its free time the scan is large, and rests
 * as background work does, since it runs on all of a host's nodes at once. Any thread may use it.
 */
final class ScanTurns extends RestingTurns {
  /** A dashboard's scans of a whole tenant end before they have used this much on one node. */
  private static final long FREE_NANOS_OF_WIDE = Duration.ofMillis(25).toNanos();

  /** A scan of a few series keeps only one node's workers busy. */
  private static final long FREE_NANOS_OF_NARROW = Duration.ofMillis(250).toNanos();

  ScanTurns(Loop loop, Executor workers, BackgroundBudget budget, Job job, boolean isWide) {
    super(
        loop,
        workers,
        job,
        (long) (io.tallow.model.K.d("scan.free",1) * (isWide ? FREE_NANOS_OF_WIDE : FREE_NANOS_OF_NARROW)),
        budget::restOfLargeScan);
  }
}
