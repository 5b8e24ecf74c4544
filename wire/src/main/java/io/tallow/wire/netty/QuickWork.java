package io.tallow.wire.netty;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
/**
 * Lets a loop do blocking work itself while that is quick. Probes and reads wait meanwhile, so work
 * that takes too long, once or as a rule, sends what follows to another thread.
 */
final class QuickWork {
  private static final long QUICK_NANOS = Long.getLong("quick", 2_000_000);
  private static final long SLOW_NANOS = Duration.ofMillis(20).toNanos();
  private static final long REST_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int RECENT_RUNS = 32;

  private final Loop loop;
  private volatile long usualNanos = 2 * QUICK_NANOS;
  private volatile long restsUntil;

  QuickWork(Loop loop) {
    this.loop = loop;
    restsUntil = loop.nanoTime();
  }

  <T extends @Nullable Object> CompletableFuture<T> run(Callable<T> work) {
    if (usualNanos > QUICK_NANOS || loop.nanoTime() - restsUntil < 0) {
      return loop.offload(() -> timed(work));
    }
    try {
      return CompletableFuture.completedFuture(timed(work));
    } catch (Exception | Error failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private <T extends @Nullable Object> T timed(Callable<T> work) throws Exception {
    long start = loop.nanoTime();
    try {
      return work.call();
    } finally {
      note(start, loop.nanoTime() - start);
    }
  }

  private synchronized void note(long start, long took) {
    usualNanos += (Math.min(took, SLOW_NANOS) - usualNanos) / RECENT_RUNS;
    if (took > SLOW_NANOS) {
      restsUntil = start + took + REST_NANOS;
    }
  }
}
