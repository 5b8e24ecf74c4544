package io.tallow.storage.upkeep;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets corrections interrupt a region's compactions. Only a few are interrupted in a row, so a
 * steady stream of corrections cannot keep the region from ever compacting.
 */
final class Interruptions {
  /** Most compactions end sooner, and their work is not thrown away. */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private static final int MOST_IN_A_ROW = 3;

  private final Loop loop;
  private final Runnable interrupt;
  private CompletableFuture<Boolean> compaction = CompletableFuture.completedFuture(true);
  private int inARow;

  Interruptions(Loop loop, Runnable interrupt) {
    this.loop = loop;
    this.interrupt = interrupt;
  }

  /** Takes a compaction that has begun, which gives whether it was committed. */
  CompletableFuture<Boolean> watch(CompletableFuture<Boolean> begun) {
    compaction = begun;
    return begun.thenApply(committed -> {
      inARow = committed ? 0 : inARow;
      return committed;
    });
  }

  void request() {
    CompletableFuture<Boolean> running = compaction;
    if (!running.isDone() && inARow < MOST_IN_A_ROW) {
      inARow++;
      loop.schedule(
          PATIENCE,
          () -> {
            if (!running.isDone()) {
              interrupt.run();
            }
          });
    }
  }
}
