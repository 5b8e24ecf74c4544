package io.tallow.bench.age;

import static io.tallow.bench.age.History.DAY;
import static io.tallow.bench.age.History.HOUR;
import static io.tallow.bench.age.History.LIVE_STEP;
import static io.tallow.bench.age.History.TURBINES;
import static io.tallow.bench.age.History.TURBINES_OF_FIRST_FARM;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.TextTable;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the same work in turn on two clusters, which differ only in how far back their rows go. */
@Command(
    name = "age",
    showDefaultValues = true,
    sortOptions = false,
    description = "Compares queries, failovers and restarts with a day and with years stored.")
public final class AgeCommand implements Callable<Integer> {
  private static final ClusterShape SHAPE = new ClusterShape(3, 3, 3, 1, 3);
  private static final int YEAR = 365;
  private static final int QUERY_RUNS = 200;
  private static final int DELETES = 5;

  @Option(names = "--years", description = "The history of the older cluster.")
  private int years = 5;

  @Option(
      names = "--step",
      paramLabel = "SECONDS",
      description = "Between rows before the last day. It must divide 600.")
  private int step = 300;

  @Option(names = "--faults", description = "How many failovers and restarts to time.")
  private int faults = 3;

  private final TextTable results =
      new TextTable("Median, in ms", "A day or an hour", "Years", "Ratio");

  /** Gives the nanoseconds that count. */
  private interface Trial {
    long run(History history) throws IOException;
  }

  private interface Work {
    void run() throws IOException;
  }

  @Override
  public Integer call() throws IOException {
    if (years < 2 || years > 50 || step < 1 || 600 % step != 0 || faults < 1) {
      throw new IllegalArgumentException(
          "--years must be 2 to 50, --step must divide 600, and --faults must be at least 1");
    }
    long end = Clock.second() / 600 * 600;
    try (LocalCluster young = LocalCluster.start(SHAPE);
        LocalCluster old = LocalCluster.start(SHAPE)) {
      var day = new History(young, young.client(), end, 1, step);
      var aged = new History(old, old.client(), end, years * YEAR, step);
      day.load();
      aged.load();
      Map<String, Trial> queries = new LinkedHashMap<>();
      queries.put("A farm's last hour by minute", AgeCommand::lastHour);
      queries.put("A turbine's last hour", AgeCommand::rowsOfLastHour);
      queries.put("Last values, with no range", AgeCommand::lastValues);
      queries.put("LIMIT 10", each -> tenRows(each, ""));
      queries.put("The newest 10", each -> tenRows(each, "ORDER BY time DESC"));
      for (var query : queries.entrySet()) {
        compare(query.getKey(), QUERY_RUNS, day, aged, query.getValue());
      }
      results.add("A farm's year by day, from the rollup", "", yearByDay(aged), "");
      compare("Failover", faults, day, aged, AgeCommand::failOver);
      compare("Restart", faults, day, aged, AgeCommand::restart);
      compareDeletes(aged);
    }
    new PrintWriter(System.out, true, UTF_8).println(results + "\nPASSED");
    return 0;
  }

  private void compare(String what, int runs, History day, History aged, Trial trial)
      throws IOException {
    long[] ofDay = new long[runs];
    long[] ofYears = new long[runs];
    for (int run = 0; run < runs; run++) {
      ofDay[run] = trial.run(day);
      ofYears[run] = trial.run(aged);
    }
    report(what, ofDay, ofYears);
  }

  private void report(String what, long[] small, long[] large) {
    results.add(
        what, medianMillis(small), medianMillis(large), medianMillis(large) / medianMillis(small));
  }

  private static double medianMillis(long[] nanos) {
    return Arrays.stream(nanos).sorted().toArray()[nanos.length / 2] / 1e6;
  }

  private static long time(Work work) throws IOException {
    long start = System.nanoTime();
    work.run();
    return System.nanoTime() - start;
  }

  private static long time(History history, String query, int rows, double total)
      throws IOException {
    return time(() -> history.expect(query, rows, OptionalDouble.of(total)));
  }

  private static String inLastHour(History history) {
    return "farm = 'f0' AND time >= to_timestamp(" + (history.end() - HOUR) + ")";
  }

  private static long lastHour(History history) throws IOException {
    return time(
        history,
        "SELECT sum(power) FROM fleet WHERE "
            + inLastHour(history)
            + " GROUP BY date_bin('1 minute', time)",
        60,
        history.powerSince(HOUR, TURBINES_OF_FIRST_FARM));
  }

  private static long rowsOfLastHour(History history) throws IOException {
    return time(
        history,
        "SELECT power, * FROM fleet WHERE turbine = 't0' AND " + inLastHour(history),
        HOUR / LIVE_STEP,
        history.powerSince(HOUR, 1));
  }

  private static long lastValues(History history) throws IOException {
    return time(
        history,
        "SELECT last(power, time) FROM fleet GROUP BY farm, turbine",
        TURBINES,
        history.powerSince(LIVE_STEP, TURBINES));
  }

  private static long tenRows(History history, String order) throws IOException {
    return time(() ->
        history.expect(
            "SELECT power, * FROM fleet " + order + " LIMIT 10", 10, OptionalDouble.empty()));
  }

  private static double yearByDay(History history) throws IOException {
    long to = history.end() / DAY * DAY;
    String query =
        """
        SELECT avg(power), max(gust), date_trunc('day', time) FROM ten_minutes
        WHERE farm = 'f0' AND time >= to_timestamp(%d) AND time < to_timestamp(%d) GROUP BY 3
        """
            .formatted(to - (long) YEAR * DAY, to);
    long[] nanos = new long[QUERY_RUNS / 4];
    for (int run = 0; run < nanos.length; run++) {
      nanos[run] = time(() -> history.expect(query, YEAR, OptionalDouble.empty()));
    }
    return medianMillis(nanos);
  }

  private static long failOver(History history) throws IOException {
    String owner =
        history
            .execute("SELECT node FROM system.regions GROUP BY 1 ORDER BY count(*) DESC, 1")
            .text(0, 0);
    long nanos =
        time(() -> {
          history.cluster().kill(owner);
          awaitService(history);
        });
    history.cluster().restart(owner);
    return nanos;
  }

  private static long restart(History history) throws IOException {
    history.cluster().blackOut();
    return time(() -> {
      history.cluster().up();
      awaitService(history);
    });
  }

  /** Every region must take a write, and give its last hour and its last values. */
  private static void awaitService(History history) throws IOException {
    history
        .client()
        .store(
            History.DATABASE, History.lines(history.end() - LIVE_STEP, history.end(), LIVE_STEP));
    lastHour(history);
    lastValues(history);
  }

  private void compareDeletes(History history) throws IOException {
    long[] hours = new long[DELETES];
    long[] wholeYears = new long[DELETES];
    for (int run = 0; run < DELETES; run++) {
      hours[run] = delete(history, 2 * run, HOUR);
      wholeYears[run] = delete(history, 2 * run + 1, (long) YEAR * DAY);
    }
    report("DELETE of a turbine's hour, and year", hours, wholeYears);
  }

  private long delete(History history, int turbine, long seconds) throws IOException {
    String rows =
        "FROM fleet WHERE turbine = 't%d' AND time < to_timestamp(%d)"
            .formatted(turbine, history.start() + seconds);
    history.expect(
        "SELECT count(*)::float8 " + rows, 1, OptionalDouble.of((double) seconds / step));
    long nanos = time(() -> history.execute("DELETE " + rows));
    history.expect("SELECT power " + rows, 0, OptionalDouble.empty());
    return nanos;
  }
}
