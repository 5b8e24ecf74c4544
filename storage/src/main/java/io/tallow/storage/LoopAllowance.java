package io.tallow.storage;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Rations the time that one kind of scan may take on the node's loop. A small scan is quickest
 * there, but a burst of them on cold code or a starved host would silence the node and cost it its
 * lease.
 */
final class LoopAllowance {
  private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();
  private static final int ONE_PART_IN = 4;
  private static final long BRIEF_NANOS = Duration.ofMillis(1).toNanos();

  private final Loop loop;
  private final AtomicLong usualNanos = new AtomicLong();
  private long repaidAt;

  LoopAllowance(Loop loop) {
    this.loop = loop;
    this.repaidAt = loop.nanoTime();
  }

  /** Starts the work at once if the allowance permits and such work is brief, else on a worker. */
  <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> work) {
    long began = loop.nanoTime();
    if (repaidAt - began > BURST_NANOS * ONE_PART_IN || usualNanos.get() > BRIEF_NANOS) {
      return CompletableFuture.supplyAsync(() -> timed(work), loop.workers())
          .thenCompose(result -> result);
    }
    CompletableFuture<T> result = timed(work);
    repaidAt = Math.max(repaidAt, began) + (loop.nanoTime() - began) * ONE_PART_IN;
    return result;
  }

  /** One long time, such as that of a collection, is no reason to change threads. */
  private <T> T timed(Supplier<T> work) {
    long began = loop.nanoTime();
    T result = work.get();
    long took = Math.min(loop.nanoTime() - began, 4 * BRIEF_NANOS);
    usualNanos.updateAndGet(usual -> usual + (took - usual) / 8);
    return result;
  }
}
