package io.tallow.acceptance.sql;

import java.util.List;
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
    run(
        "INSERT INTO fleet SELECT now() - g * INTERVAL '1 day', 't', 'history', 1 FROM generate_series(2, 101) g");
    run("ALTER DATABASE " + database + " SET (undrop_window = 'none')");
    run("ALTER TABLE fleet SET (ttl = '1 day'); ALTER TABLE fleet_clean SET (ttl = '1 day')");
    long start = System.currentTimeMillis() * 1_000_000;
    cluster.http().store(database, "fleet,farm=split,turbine=t power=1 " + start);
    cluster.http().store(database, "fleet,farm=corrected,turbine=t power=1 " + start);

    // Many farms make each write span regions of the new table too.
    try (var collector =
        new Collector(cluster.http(), database, turbine -> "fleet,farm=live" + turbine)) {
      collector.awaitWrite();
      run(recipe.get(1));
      cluster.http().store(database, "fleet,farm=split,turbine=t wind=2 " + start);
      cluster.http().store(database, "fleet,farm=corrected,turbine=t power=3 " + start);
      for (String statement : Manual.statementsOf(String.join("", recipe.subList(2, 5)))) {
        collector.awaitWrite();
        run(statement);
      }
      String collected = "[[" + collector.finish() + "]]";
      expect("SELECT count(power) FROM fleet WHERE farm LIKE 'live%'", collected);
      expect("SELECT sum(power)::bigint FROM hourly WHERE farm LIKE 'live%'", collected);
    }
    refuse("SELECT * FROM fleet_old", "42P01", "fleet_old");
    expect("SELECT sum(power)::bigint FROM hourly WHERE farm = 'kept'", "[[200010000]]");
    expect(
        "SELECT sum(power)::bigint FROM hourly_before WHERE farm IN ('expiring', 'history') GROUP BY farm ORDER BY farm",
        "[[450015000], [100]]");
    expect("SELECT count(power) FROM fleet WHERE farm = 'kept'", "[[20000]]");
    expect(
        "SELECT power, wind FROM fleet WHERE farm IN ('corrected', 'split') ORDER BY farm",
        "[[3.0, null], [1.0, 2.0]]");
  }
}
