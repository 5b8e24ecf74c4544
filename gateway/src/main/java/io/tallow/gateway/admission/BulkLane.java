package io.tallow.gateway.admission;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Paces large writes, such as a backlog, by how other tenants' small ones fare. Turns at the parser
 * are not enough, since a backlog also fills the storage nodes and disks. So few large writes are
 * under way at once while small ones are slow, and more while they are quick or absent. Use it on
 * its loop.
 */
public final class BulkLane {
  private static final long BULK_BYTES = 256 << 10;
  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MEMORY_NANOS = Duration.ofSeconds(3).toNanos();
  private static final double SLOW_NANOS = 40e6;
  private static final int SLOW_ONE_IN = 50;

  /** Below one, a pause follows each write. At this width it is three times the write's length. */
  private static final double NARROWEST = 0.25;

  private static final double WIDEST = 256;
  private static final double WIDENING = 1.25;
  private static final double RELAXING = 1.01;

  /** A write that takes longer waits for something else, such as a failover, and makes room. */
  private static final Duration LONGEST_TURN = Duration.ofMillis(100);

  /** Small writes may be slow for other reasons, so a large one waits at most twice this. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Waiter(String tenant, CompletableFuture<?> write, CompletableFuture<Done> turn) {}

  private final Loop loop;
  private final SequencedSet<Waiter> waiting = new LinkedHashSet<>();

  /** By tenant, oldest first: when its last small write ended. */
  private final LinkedHashMap<String, Long> lastSmallWrites = new LinkedHashMap<>();

  private double width = 1;
  private double slowNanos = SLOW_NANOS;
  private int underWay;
  private long periodStart;
  private int smallWrites;
  private int slowWrites;

  public BulkLane(Loop loop) {
    this.loop = loop;
    this.periodStart = loop.nanoTime();
  }

  /** Runs a write. It must do its first work on the executor that it is handed. */
  public <T> CompletableFuture<T> run(
      String tenant, long bytes, Executor encoder, Function<Executor, CompletableFuture<T>> write) {
    if (bytes < BULK_BYTES) {
      long start = loop.nanoTime();
      return write.apply(encoder).whenComplete((_, _) -> smallWriteEnded(tenant, start));
    }
    CompletableFuture<Done> turn = new CompletableFuture<>();
    CompletableFuture<T> result = write.apply(task -> turn.thenRun(() -> encoder.execute(task)));
    Waiter waiter = new Waiter(tenant, result, turn);
    waiting.add(waiter);
    admit();
    if (!turn.isDone()) {
      // Writes that came together must not run out of patience together.
      long patience = (long) (PATIENCE.toNanos() * loop.random().nextDouble(1, 2));
      Loop.Timer limit = loop.schedule(Duration.ofNanos(patience), () -> begin(waiter));
      turn.thenRun(limit::cancel);
    }
    return result;
  }

  private void smallWriteEnded(String tenant, long start) {
    long now = loop.nanoTime();
    lastSmallWrites.putLast(tenant, now);
    forgetQuietTenants(now);
    smallWrites++;
    slowWrites += (double) (now - start) > slowNanos ? 1 : 0;
    if (now - periodStart >= PERIOD_NANOS) {
      adapt();
      periodStart = now;
      smallWrites = 0;
      slowWrites = 0;
    }
  }

  /**
   * An unused lane returns to one place, so that the next backlog starts gently. Small writes that
   * are slow even beside the narrowest lane have another cause, so more is then allowed them.
   */
  private void adapt() {
    if (underWay == 0 && waiting.isEmpty()) {
      width = Math.max(1, width / WIDENING);
      slowNanos = Math.max(SLOW_NANOS, slowNanos / RELAXING);
    } else if (slowWrites * SLOW_ONE_IN > smallWrites) {
      slowNanos *= width == NARROWEST ? RELAXING : 1;
      width = Math.max(NARROWEST, width / 2);
    } else if (!waiting.isEmpty()) {
      width = Math.min(WIDEST, width * WIDENING);
      admit();
    }
  }

  private void forgetQuietTenants(long now) {
    while (!lastSmallWrites.isEmpty()
        && now - lastSmallWrites.firstEntry().getValue() > MEMORY_NANOS) {
      lastSmallWrites.pollFirstEntry();
    }
  }

  private void admit() {
    forgetQuietTenants(loop.nanoTime());
    while (!waiting.isEmpty() && (underWay < width || !couldHarmOthers(waiting.getFirst()))) {
      begin(waiting.getFirst());
    }
  }

  private boolean couldHarmOthers(Waiter waiter) {
    return lastSmallWrites.size() > (lastSmallWrites.containsKey(waiter.tenant()) ? 1 : 0);
  }

  private void begin(Waiter waiter) {
    waiting.remove(waiter);
    underWay++;
    long start = loop.nanoTime();
    CompletableFuture<Done> over = new CompletableFuture<>();
    Loop.Timer limit = loop.schedule(LONGEST_TURN, () -> over.complete(Done.DONE));
    waiter.write().whenComplete((_, _) -> over.complete(Done.DONE));
    over.thenRun(() -> {
      limit.cancel();
      double rest = (loop.nanoTime() - start) * Math.max(0, 1 / width - 1);
      loop.schedule(Duration.ofNanos((long) rest), this::leave);
    });
    waiter.turn().complete(Done.DONE);
  }

  private void leave() {
    underWay--;
    admit();
  }
}
