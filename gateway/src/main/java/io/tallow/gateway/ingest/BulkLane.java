package io.tallow.gateway.ingest;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWindow;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Passes large writes one at a time while another tenant's small ones are slow. No node's own
 * queue can see that a backlog fills the cores and disks that it shares with other nodes.
 */
final class BulkLane {
  private static final long LARGE_BYTES = 512 << 10;
  private static final long SLOW_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Loop loop;
  private final SharedWindow lane;
  private String slowTenant = "";
  private long slowUntil;

  BulkLane(Loop loop) {
    this.loop = loop;
    lane = new SharedWindow(loop, 1);
    slowUntil = loop.nanoTime();
  }

  <T> CompletableFuture<T> run(Job job, Supplier<CompletableFuture<T>> write) {
    long start = loop.nanoTime();
    if (job.receivedBytes() >= LARGE_BYTES) {
      boolean inTheWay = start - slowUntil < 0 && !job.tenant().equals(slowTenant);
      return inTheWay ? lane.run(job, write) : write.get();
    }
    return write
        .get()
        .whenComplete((_, _) -> {
          if (loop.nanoTime() - start > SLOW_NANOS) {
            slowTenant = job.tenant();
            slowUntil = loop.nanoTime() + MEMORY_NANOS;
          }
        });
  }
}
