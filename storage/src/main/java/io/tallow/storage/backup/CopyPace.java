package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Done;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has a node's copies to and from archives rest as its budget says. They run side by side, so each
 * rest begins where the one before it ends.
 */
final class CopyPace {
  /** About the processor time of a copy, on all the nodes that it passes. */
  private static final long NANOS_PER_BYTE = 8;

  private static final long NANOS_PER_COPY = 300_000;
  private static final Duration LEAST_REST = Duration.ofMillis(5);

  private final Loop loop;
  private final BackgroundBudget budget;
  private long restsUntil;

  CopyPace(Loop loop, BackgroundBudget budget) {
    this.loop = loop;
    this.budget = budget;
    restsUntil = loop.nanoTime();
  }

  CompletableFuture<Done> restAfter(long bytes) {
    long now = loop.nanoTime();
    Duration rest = budget.restAfter(Background.ARCHIVE, NANOS_PER_COPY + bytes * NANOS_PER_BYTE);
    restsUntil = Math.max(restsUntil, now) + rest.toNanos();
    Duration left = Duration.ofNanos(restsUntil - now);
    return left.compareTo(LEAST_REST) < 0
        ? completedFuture(Done.DONE)
        : loop.sleep(left).thenApply(_ -> Done.DONE);
  }
}
