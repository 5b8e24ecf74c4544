package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The bytes of writes that a node has under way to the nodes behind it. The rest wait here, where
 * small ones can pass a backlog and shedding wastes no work. Use it on its loop.
 */
public final class SharedWindow {
  /** A larger write counts as this much, so that several can be worked on at once. */
  private static final long PLACE_BYTES = 1 << 20;

  /** A write that takes longer waits for something else, such as a failover, and makes room. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private final FairQueue queue;

  /** With the time at which each began, oldest first. */
  private final LinkedHashMap<Turn, Long> underWay = new LinkedHashMap<>();

  private boolean dispatching;

  /** A place is a MiB, or one larger write. */
  public SharedWindow(Loop loop, int places) {
    this.loop = loop;
    this.queue =
        new FairQueue(
            loop,
            places * PLACE_BYTES,
            "the database's earlier writes are still waiting",
            this::dispatch);
  }

  /** Throws OVERLOADED if the tenant's writes of this size have long been waiting. */
  public void admit(Job job) {
    queue.admit(job);
  }

  /** Starts a write in its turn, unless it has been stopped by then. */
  public <T> CompletableFuture<T> run(Job job, Supplier<CompletableFuture<T>> write) {
    CompletableFuture<Turn> granted = new CompletableFuture<>();
    CompletableFuture<T> result =
        granted.thenCompose(turn -> {
          underWay.put(turn, loop.nanoTime());
          job.check();
          return write.get();
        });
    result.whenComplete((_, _) -> {
      end(granted.resultNow());
      dispatch();
    });
    queue.add(job, Math.min(job.receivedBytes(), PLACE_BYTES), granted::complete);
    dispatch();
    return result;
  }

  private void end(Turn turn) {
    if (underWay.remove(turn) != null) {
      turn.end(turn.job.receivedBytes());
    }
  }

  private void dispatch() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    long now = loop.nanoTime();
    while (!underWay.isEmpty() && now - underWay.firstEntry().getValue() > LONGEST_TURN_NANOS) {
      end(underWay.firstEntry().getKey());
    }
    for (Turn turn = queue.poll(); turn != null; turn = queue.poll()) {
      turn.use.accept(turn);
    }
    dispatching = false;
  }
}
