package io.tallow.storage.read;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs a scan's turns on the workers. Once it has used its free time the scan is large, and rests
 * as background work does, since it runs on all of a host's nodes at once. Any thread may use it.
 */
final class ScanTurns implements Executor {
  /** A dashboard's scans of a whole tenant end before they have used this much on one node. */
  private static final long FREE_NANOS_OF_WIDE = Duration.ofMillis(25).toNanos();

  /** A scan of a few series keeps only one node's workers busy. */
  private static final long FREE_NANOS_OF_NARROW = Duration.ofMillis(250).toNanos();

  /** Rests are saved up for this much work, since each wakes the loop twice. */
  private static final long NANOS_BETWEEN_RESTS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Executor workers;
  private final BackgroundBudget budget;
  private final Job job;

  /** How much of the job's time needs no further rest. */
  private long restedFor;

  ScanTurns(Loop loop, Executor workers, BackgroundBudget budget, Job job, boolean isWide) {
    this.loop = loop;
    this.workers = workers;
    this.budget = budget;
    this.job = job;
    restedFor = isWide ? FREE_NANOS_OF_WIDE : FREE_NANOS_OF_NARROW;
  }

  @Override
  public void execute(Runnable turn) {
    Duration rest = takeRest();
    if (rest.toMillis() == 0) {
      workers.execute(turn);
    } else {
      loop.execute(() -> loop.schedule(rest, () -> workers.execute(turn)));
    }
  }

  private synchronized Duration takeRest() {
    long worked = job.usedNanos() - restedFor;
    if (worked < NANOS_BETWEEN_RESTS || job.isStopped()) {
      return Duration.ZERO;
    }
    restedFor += worked;
    return budget.restOfLargeScan(worked);
  }
}
