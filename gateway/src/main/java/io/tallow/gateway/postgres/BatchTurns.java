package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Batches that grow side by side would each run out of memory before its end. So while memory is in
 * demand, only a few large ones grow at a time, and tenants take turns. Use it on one loop.
 */
final class BatchTurns {
  private static final int LARGE_BYTES = 16 << 10;

  /** A batch that is slower goes on, but holds up no other. */
  private static final int LONGEST_TURN_SECONDS = 5;

  /** Full batches in their turns may take this part of what one request may. */
  private static final int SHARE_OF_MEMORY = 3;

  private final SequencedMap<String, SequencedSet<Turns>> waiting = new LinkedHashMap<>();
  private final Set<Turns> growing = new HashSet<>();

  /** One connection's, whose memory this is. */
  final class Turns {
    private final Reservation memory;
    private final ScheduledExecutorService loop;
    private @Nullable CompletableFuture<Turns> turn;
    private @Nullable Future<?> timer;

    Turns(Reservation memory, ScheduledExecutorService loop) {
      this.memory = memory;
      this.loop = loop;
    }

    /** Completes when a batch of this size may grow. */
    CompletableFuture<?> await(long bytes) {
      if (turn != null || bytes < LARGE_BYTES || !memory.isInDemand()) {
        return completedFuture(this);
      }
      var next = new CompletableFuture<Turns>();
      turn = next;
      waiting.computeIfAbsent(memory.tenant(), _ -> new LinkedHashSet<>()).add(this);
      beginTurns();
      return next;
    }

    /** Ends the batch's turn, or its wait for one. */
    void end() {
      if (turn != null) {
        letGoOn();
        turn = null;
        leaveLine();
        giveWay();
      }
    }

    private void leaveLine() {
      waiting.computeIfPresent(
          memory.tenant(), (_, line) -> line.remove(this) && line.isEmpty() ? null : line);
    }

    private void letGoOn() {
      CompletableFuture<Turns> awaited = turn;
      if (awaited != null) {
        loop.execute(() -> awaited.complete(this));
      }
    }

    private void giveWay() {
      if (timer != null) {
        timer.cancel(false);
      }
      growing.remove(this);
      beginTurns();
    }

    private void beginTurns() {
      long most = memory.largest() / SHARE_OF_MEMORY / KeptMemory.ofTree(InsertBatch.MOST_BYTES);
      while (!waiting.isEmpty() && growing.size() < Math.max(1, most)) {
        var first = waiting.firstEntry();
        waiting.putLast(first.getKey(), first.getValue());
        Turns next = first.getValue().getFirst();
        next.leaveLine();
        growing.add(next);
        next.timer = loop.schedule(next::giveWay, LONGEST_TURN_SECONDS, TimeUnit.SECONDS);
        next.letGoOn();
      }
    }
  }
}
