package io.tallow.gateway.endpoints;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Chooses the thread that parses a write. Waking a worker, and then the loop again, costs about as
 * much as parsing a farm's batch. So the loop parses small bodies itself while that takes little of
 * its time, and a burst goes to the workers, which parse side by side. Use it on the loop.
 */
final class ParsingThreads {
  /** About half a millisecond's work. */
  static final int SMALL_BYTES = 64 << 10;

  /** The loop would spend more on handing so little over. */
  static final int TINY_BYTES = 8 << 10;

  /** The loop parses for at most one part in so many of its time. */
  private static final int PARTS = 4;

  private static final long BURST_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final SharedWorkers workers;
  private long restsUntil;

  ParsingThreads(Loop loop, SharedWorkers workers) {
    this.loop = loop;
    this.workers = workers;
    restsUntil = loop.nanoTime();
  }

  /** {@code provesSmall} may do up to a small body's work to find out, such as inflating it. */
  Executor of(Job job, BooleanSupplier provesSmall) {
    return parse -> {
      long start = loop.nanoTime();
      boolean hasTime = start - restsUntil >= 0;
      if (hasTime && provesSmall.getAsBoolean()) {
        parse.run();
      } else {
        workers.of(job).execute(parse);
      }
      if (hasTime) {
        restsUntil =
            Math.max(restsUntil, start - PARTS * BURST_NANOS) + PARTS * (loop.nanoTime() - start);
      }
    };
  }
}
