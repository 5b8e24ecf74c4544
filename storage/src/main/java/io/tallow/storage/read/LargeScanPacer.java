package io.tallow.storage.read;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.fair.SpareTime;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/**
 * Keeps large scans to the processor time that live work leaves.
 *
 * <p>A node's workers take turns fairly. But the nodes of a host share its cores, and a scan of a
 * whole tenant runs on all of them at once. So a scan that has already had much time rests between
 * its turns, for as long as live requests arrive and the node's loop has to wait for a core. It
 * never rests on a host with idle cores, or on a node that has nothing else to do.
 */
final class LargeScanPacer {
  /** A dashboard's scans of a whole tenant end before they have used this much on one node. */
  private static final long FREE_NANOS_OF_WIDE = Duration.ofMillis(25).toNanos();

  /** A scan of a few series keeps only one node's workers busy. */
  private static final long FREE_NANOS_OF_NARROW = Duration.ofMillis(250).toNanos();

  /** On a host that is always full, a scan takes at most five times as long. */
  private static final double MOST_REST = 4;

  /** The scan works half of the time when the loop waits for a twenty-fourth of what it runs. */
  private static final double REST_PER_CROWDING = 24;

  /** Rests are saved up for this much work, since each wakes the loop twice. */
  private static final long NANOS_BETWEEN_RESTS = Duration.ofMillis(2).toNanos();

  private static final long SHORTEST_REST_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LIVE_FOR_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;
  private final SharedWorkers workers;
  private final DoubleSupplier spareShare;
  private volatile boolean hasLargeScan;

  /** How long to rest for each nanosecond of work, as the last live request found it. */
  private volatile double rest;

  private volatile long lastLiveAt;

  /** {@code spareShare} gives the share of the time in which a large scan may work. */
  LargeScanPacer(Loop loop, SharedWorkers workers, DoubleSupplier spareShare) {
    this.loop = loop;
    this.workers = workers;
    this.spareShare = spareShare;
  }

  /**
   * The share of the time in which a large scan may work at a {@linkplain SpareTime#crowding
   * crowding}. It falls sooner than that of background work, since a scan wants every core at once.
   */
  static double shareAt(double crowding) {
    return 1 / (1 + REST_PER_CROWDING * crowding);
  }

  /** Call it on the loop, for each write and each narrow scan. */
  void noteLiveRequest() {
    if (hasLargeScan) {
      hasLargeScan = false;
      rest = Math.min(MOST_REST, 1 / spareShare.getAsDouble() - 1);
      lastLiveAt = loop.nanoTime();
    }
  }

  /** Runs a scan's turns on the workers. Any thread may use it. */
  Executor of(Job job, boolean isWide) {
    return new Turns(job, isWide ? FREE_NANOS_OF_WIDE : FREE_NANOS_OF_NARROW);
  }

  private final class Turns implements Executor {
    private final Job job;

    /** How much of the job's time needs no further rest. */
    private long restedFor;

    Turns(Job job, long freeNanos) {
      this.job = job;
      this.restedFor = freeNanos;
    }

    @Override
    public void execute(Runnable turn) {
      long nanos = takeRest();
      if (nanos < SHORTEST_REST_NANOS) {
        workers.of(job).execute(turn);
      } else {
        loop.execute(
            () -> loop.schedule(Duration.ofNanos(nanos), () -> workers.of(job).execute(turn)));
      }
    }

    private synchronized long takeRest() {
      long worked = job.usedNanos() - restedFor;
      if (worked < NANOS_BETWEEN_RESTS || job.isStopped()) {
        return 0;
      }
      restedFor += worked;
      hasLargeScan = true;
      return loop.nanoTime() - lastLiveAt > LIVE_FOR_NANOS
          ? 0
          : Math.min(LIVE_FOR_NANOS, (long) ((double) worked * rest));
    }
  }
}
