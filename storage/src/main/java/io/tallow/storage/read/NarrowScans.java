package io.tallow.storage.read;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Begins only a few scans of single keys at once while the host is far past its peak. More would
 * only share the same cores, and be given up half done. They would also delay the parts of queries
 * that span many nodes, which fail if one part is late. See journal/the-order-of-a-recovery.md. Use
 * it on the loop.
 */
final class NarrowScans {
  /** Requests come in bursts, so a loop waits up to twice as long as it runs in calm too. */
  private static final double LEAST_CROWDING = 3;

  /** A scan that takes longer is large or stuck, and must not hold up the others. */
  private static final Duration LONGEST_STAY = Duration.ofSeconds(1);

  private final Loop loop;
  private final BackgroundBudget budget;
  private final Window window;

  NarrowScans(Loop loop, BackgroundBudget budget, int cores) {
    this.loop = loop;
    this.budget = budget;
    window = new Window(loop, cores + 1, "a storage node is behind with its queries");
  }

  boolean mustTakeTurns() {
    return budget.crowding() > LEAST_CROWDING;
  }

  /** Gives what to run when the scan has done its work. It fails if the job is stopped first. */
  CompletableFuture<Runnable> enter(Job job, Duration longestWait) {
    return window
        .enter(job, Window.Kind.QUERY, 1, longestWait)
        .thenApply(place -> {
          Loop.Timer overstay = loop.schedule(LONGEST_STAY, place::release);
          return () -> {
            overstay.cancel();
            place.release();
          };
        });
  }
}
