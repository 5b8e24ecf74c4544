package io.tallow.acceptance.sql;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Runs the first recipe of the page on migrations as it is written. */
class SwapRecipeTest extends InDatabase {
  @Test
  void itLosesNoValueBesideACollectorWhileRowsExpire() throws Exception {
    List<String> recipe = Manual.examples("migrations.md", "sql");
    run(recipe.get(0));
    // For ten minutes, one of these expires every 20 ms.
    run(
        "INSERT INTO fleet SELECT now() - INTERVAL '1 day' + g * INTERVAL '20 milliseconds', 't', 'expiring', g FROM generate_series(1, 30000) g");
    run(
        "INSERT INTO fleet SELECT now() - g * INTERVAL '1 second', 't', 'kept', g FROM generate_series(1, 20000) g");
    run("ALTER TABLE fleet SET (ttl = '1 day'); ALTER TABLE fleet_clean SET (ttl = '1 day')");
    long start = System.currentTimeMillis() * 1_000_000;
    cluster.http().store(database, "fleet,farm=split,turbine=t power=1 " + start);
    cluster.http().store(database, "fleet,farm=corrected,turbine=t power=1 " + start);

    var isOver = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> collected = threads.submit(() -> collect(start, isOver));
      try {
        run(recipe.get(1));
        cluster.http().store(database, "fleet,farm=split,turbine=t wind=2 " + start);
        cluster.http().store(database, "fleet,farm=corrected,turbine=t power=3 " + start);
        run(recipe.get(2));
        run(recipe.get(3));
      } finally {
        isOver.set(true);
      }
      expect(
          "SELECT count(power) FROM fleet WHERE farm LIKE 'live%'", "[[" + collected.get() + "]]");
    }
    expect("SELECT count(power) FROM fleet WHERE farm = 'kept'", "[[20000]]");
    expect(
        "SELECT power, wind FROM fleet WHERE farm IN ('corrected', 'split') ORDER BY farm",
        "[[3.0, null], [1.0, 2.0]]");
  }

  /** Returns how many rows were acknowledged. */
  private int collect(long start, AtomicBoolean isOver) throws Exception {
    int rows = 0;
    while (!isOver.get()) {
      var lines = new StringBuilder();
      for (int turbine = 0; turbine < 20; turbine++) {
        lines.append(
            "fleet,farm=live%1$d,turbine=t%1$d power=1 %2$d\n"
                .formatted(turbine, start + 1000L * rows++));
      }
      cluster.http().store(database, lines.toString());
    }
    return rows;
  }
}
