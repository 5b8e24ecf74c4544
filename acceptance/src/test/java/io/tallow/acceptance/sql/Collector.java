package io.tallow.acceptance.sql;

import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Writes rows with a power of 1 for turbines named live0 and so on, and repeats after a 503. */
final class Collector implements AutoCloseable {
  private static final int TURBINES = 20;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final AtomicInteger batches = new AtomicInteger();
  private final AtomicInteger refusals = new AtomicInteger();
  private final FutureTask<Integer> rows;
  private volatile boolean isOver;

  Collector(TallowClient client, String database, String table) {
    this(client, database, _ -> table);
  }

  /** A turbine's prefix is a table's name, with any tags besides {@code turbine}. */
  Collector(TallowClient client, String database, IntFunction<String> prefix) {
    rows = new FutureTask<>(() -> collect(client, database, prefix));
    Thread.startVirtualThread(rows);
  }

  private int collect(TallowClient client, String database, IntFunction<String> prefix)
      throws IOException, InterruptedException {
    long start = System.currentTimeMillis() * 1_000_000;
    while (!isOver) {
      var lines = new StringBuilder();
      for (int turbine = 0; turbine < TURBINES; turbine++) {
        lines.append(
            "%s,turbine=live%d power=1 %d\n"
                .formatted(prefix.apply(turbine), turbine, start + 1000L * batches.get()));
      }
      var reply = client.write(database, lines.toString());
      while (reply.status() == 503) {
        refusals.incrementAndGet();
        Thread.sleep(100);
        reply = client.write(database, lines.toString());
      }
      reply.orThrow();
      batches.incrementAndGet();
      Thread.sleep(2);
    }
    return batches.get() * TURBINES;
  }

  void awaitWrite() throws IOException {
    awaitMore("an acknowledged write", batches);
  }

  void awaitRefusal() throws IOException {
    awaitMore("a refused write", refusals);
  }

  private void awaitMore(String what, AtomicInteger count) throws IOException {
    int before = count.get();
    Pause.until(what, PATIENCE, () -> count.get() > before || rows.isDone());
  }

  /** Returns how many rows were acknowledged. */
  int finish() throws ExecutionException, InterruptedException {
    isOver = true;
    return rows.get();
  }

  @Override
  public void close() {
    rows.cancel(true);
  }
}
