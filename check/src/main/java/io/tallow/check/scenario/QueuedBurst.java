package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;

import io.tallow.check.faults.Injector.Active;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.check.promises.verdict.Verdict;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Queues 1,000 schema changes behind a hold, kills the leader, and only then lifts the hold. So all
 * 1,000 are certain to be queued at the kill. Each adds a column, and would fail if run twice.
 */
record QueuedBurst(Run run, String name) {
  private static final int DATABASES = 10;
  private static final int TABLES = 20;
  private static final int CHANGES_PER_TABLE = 50;
  private static final int CHANGES = TABLES * CHANGES_PER_TABLE;
  private static final double LIMIT_SECONDS = 10;

  record Result(long killed, long finished) {
    double seconds() {
      return RunClock.seconds(finished - killed);
    }

    String assess(Verdict verdict, Consumer<String> unmet) {
      if (seconds() > LIMIT_SECONDS) {
        unmet.accept("the queued procedures took %.2f s".formatted(seconds()));
      }
      return "%d procedures finished %.2f s after the kill, %s"
          .formatted(CHANGES, seconds(), Refusals.expectNone(verdict, killed, finished, unmet));
    }
  }

  static String createTable(String table) {
    return "CREATE TABLE "
        + table
        + " (time TIMESTAMP, farm TEXT, power BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 1)";
  }

  Result play() throws IOException {
    List<Integer> tables = IntStream.range(0, TABLES).boxed().toList();
    for (int index = 0; index < DATABASES; index++) {
      run.gateways().execute(null, "CREATE DATABASE " + database(index));
    }
    Parallel.forEach(
        tables, table -> run.gateways().execute(database(table), createTable("t" + table)));
    var changes = new ArrayList<Future<Exchange>>();
    run.admin().order(Admin.hold("plan"));
    for (int index = 0; index < CHANGES; index++) {
      changes.add(addColumn(index % TABLES, "column_" + index));
    }
    Pause.until("1,000 queued procedures", Run.RECOVERY_LIMIT, () -> queued().size() >= CHANGES);
    List<String> queued = queued();
    run.awaitHealth();

    Active kill = run.faults().begin(KILL, run.leader());
    run.admin().order(Admin.release("plan"));
    List<Exchange> outcomes = Parallel.results(changes);
    long finished = RunClock.now();
    checkExactlyOnce(tables, queued, outcomes);
    kill.end();
    run.awaitHealth();
    run.say(
        "%s burst finished after %.2f s"
            .formatted(name, RunClock.seconds(finished - kill.start())));
    return new Result(kill.start(), finished);
  }

  private void checkExactlyOnce(List<Integer> tables, List<String> queued, List<Exchange> outcomes)
      throws IOException {
    run.expect(
        queued.size() == CHANGES,
        queued.size() + " procedures were queued for " + CHANGES + " changes");
    outcomes.stream()
        .filter(outcome -> !outcome.call().succeeded())
        .limit(3)
        .forEach(
            outcome -> run.expect(false, "a queued change failed: " + outcome.call().describe()));
    run.expect(
        run.admin().procedures("state = 'succeeded'").containsAll(queued),
        "not every queued procedure succeeded");
    for (int table : tables) {
      List<String> columns =
          run.gateways().execute(database(table), "SELECT * FROM t" + table).columnNames();
      long added = columns.stream().filter(column -> column.startsWith("column_")).count();
      run.expect(added == CHANGES_PER_TABLE, "t" + table + " gained " + added + " columns");
    }
  }

  private List<String> queued() throws IOException {
    return run.admin().procedures("state = 'queued' AND type = 'alter_table'");
  }

  private Future<Exchange> addColumn(int table, String column) {
    String statement = "ALTER TABLE t" + table + " ADD COLUMN " + column + " BIGINT";
    return Parallel.start(
        () -> run.gateways().untilDecided(client -> client.sql(database(table), statement)));
  }

  private String database(int table) {
    return name + "_burst_" + table % DATABASES;
  }
}
