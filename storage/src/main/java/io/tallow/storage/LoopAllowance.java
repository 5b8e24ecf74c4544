package io.tallow.storage;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Rations the time that scans may take on the node's loop. A small scan is quickest there, but a
 * burst of them on cold code or a starved host would silence the node and cost it its lease.
 */
final class LoopAllowance {
  private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();
  private static final int ONE_PART_IN = 4;

  private final Loop loop;
  private long repaidAt;

  LoopAllowance(Loop loop) {
    this.loop = loop;
    this.repaidAt = loop.nanoTime();
  }

  /** Starts the work at once if the allowance permits, and else on a worker. */
  <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> work) {
    long began = loop.nanoTime();
    if (repaidAt - began > BURST_NANOS * ONE_PART_IN) {
      return CompletableFuture.supplyAsync(work, loop.workers()).thenCompose(result -> result);
    }
    CompletableFuture<T> result = work.get();
    repaidAt = Math.max(repaidAt, began) + (loop.nanoTime() - began) * ONE_PART_IN;
    return result;
  }
}
