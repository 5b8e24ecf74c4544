package io.tallow.gateway.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Gives tenants turns on the worker threads, so that one's backlog does not queue ahead of the
 * others. Budgets bound what can be waiting here.
 */
public final class FairWorkers {
  private final Executor workers;
  private final LinkedHashMap<String, Queue<Runnable>> waiting = new LinkedHashMap<>();

  public FairWorkers(Executor workers) {
    this.workers = workers;
  }

  public Executor of(String tenant) {
    return task -> {
      enqueue(tenant, task);
      workers.execute(() -> takeNext().run());
    };
  }

  private synchronized void enqueue(String tenant, Runnable task) {
    waiting.computeIfAbsent(tenant, _ -> new ArrayDeque<>()).add(task);
  }

  private synchronized Runnable takeNext() {
    Map.Entry<String, Queue<Runnable>> turn = requireNonNull(waiting.pollFirstEntry());
    Runnable task = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      waiting.putLast(turn.getKey(), turn.getValue());
    }
    return task;
  }
}
