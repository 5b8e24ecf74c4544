package io.tallow.gateway.query;

import io.tallow.gateway.routing.Door;
import io.tallow.model.Database;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has a database's scans wait while it is at its {@code max_concurrent_queries}. */
final class QueryQuotas {
  private final Loop loop;
  private final Map<Long, Window> byDatabase = new HashMap<>();

  QueryQuotas(Loop loop) {
    this.loop = loop;
  }

  /** The database must have a quota. */
  <T> CompletableFuture<T> run(
      Database database, RunningStatement statement, Supplier<CompletableFuture<T>> scan) {
    int quota = database.options().maxConcurrentQueries();

    Window window =
        byDatabase.computeIfAbsent(
            database.id(),
            _ -> new Window(loop, 0, "the database is at its quota of concurrent queries"));
    // Its clients and its alerts have a line each.
    window.shareOut(quota);
    Job job = statement.job();
    CompletableFuture<T> result =
        window.run(
            job, Window.Kind.QUERY, 1, Door.LONGEST_WAIT.minusNanos(job.heldUpNanos()), scan);
    if (window.hasWaiters()) {
      statement.admission().leave();
    }
    return result.whenComplete((_, _) -> {
      if (window.held() == 0 && !window.hasWaiters()) {
        byDatabase.remove(database.id(), window);
      }
    });
  }
}
