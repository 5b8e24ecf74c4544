package io.tallow.disk.client;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Gives appends their outcomes in order, each no earlier than its caller asked. The appends of one
 * entry go together, since a flush in between would take the whole entry for applied.
 */
final class HeldAppends {
  private record Held(CompletableFuture<Long> result, long outcome, long dueAt) {}

  private final Loop loop;
  private final Queue<Held> held = new ArrayDeque<>();
  private boolean hasTimer;

  HeldAppends(Loop loop) {
    this.loop = loop;
  }

  /** Add all the appends of an entry before the next {@link #release}. */
  void add(CompletableFuture<Long> result, long outcome, long dueAt) {
    held.add(new Held(result, outcome, dueAt));
  }

  void release() {
    while (!held.isEmpty()) {
      long outcome = held.element().outcome;
      long wait = dueAtOfFirstEntry() - loop.nanoTime();
      if (wait > 0) {
        releaseAfter(wait);
        return;
      }
      while (!held.isEmpty() && held.element().outcome == outcome) {
        held.remove().result.complete(outcome);
      }
    }
  }

  private long dueAtOfFirstEntry() {
    Held first = held.element();
    long dueAt = first.dueAt;
    for (Held each : held) {
      if (each.outcome != first.outcome) {
        break;
      }
      dueAt = Math.max(dueAt, each.dueAt);
    }
    return dueAt;
  }

  private void releaseAfter(long nanos) {
    if (!hasTimer) {
      hasTimer = true;
      loop.schedule(
          Duration.ofNanos(nanos),
          () -> {
            hasTimer = false;
            release();
          });
    }
  }

  void failAll(Throwable failure) {
    while (!held.isEmpty()) {
      held.remove().result.completeExceptionally(failure);
    }
  }
}
