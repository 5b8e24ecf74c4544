package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallow.check.controlroom.PlainSignal;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares {@code max_gap} and {@code coverage} with a model that adds up each series minute by
 * minute, while the rows are corrected, expire and change their owners. {@code -Dtallow.seed} picks
 * other rows and queries.
 */
class MaxGapModelTest extends InDatabase {
  private static final int MINUTES = 2 * 24 * 60;

  /** No row lies in these minutes, within which the shorter TTL ends. */
  private static final int EXPIRES_FROM = 600;

  private static final int EXPIRES_TO = 690;
  private static final List<Integer> GAPS = List.of(1, 5, 7, 10, 30, 60, 200, PlainSignal.ANY_GAP);

  private record Series(String farm, String turbine) {}

  private enum Source {
    TABLE("fleet"),
    VIEW("plain"),
    MATERIALIZED_VIEW("stored"),
    JOIN_ON_OWNERS("fleet JOIN farms USING (farm)"),
    JOIN_ON_GATEWAY("fleet JOIN (SELECT farm AS f FROM farms) f ON f BETWEEN farm AND farm"),
    GROUPS(
        "(SELECT farm, turbine, time, max(power) AS power, max(state) AS state FROM fleet GROUP BY 1, 2, 3) g"),
    UNION(
        "(SELECT * FROM fleet WHERE farm < 'c' UNION ALL SELECT * FROM fleet WHERE farm >= 'c') u");

    final String sql;

    Source(String sql) {
      this.sql = sql;
    }
  }

  private final Random random = new Random(Long.getLong("tallow.seed", 1));
  private final Instant start =
      Instant.now().truncatedTo(ChronoUnit.DAYS).minus(5, ChronoUnit.DAYS);
  private final Map<Series, NavigableMap<Integer, Integer>> power = new HashMap<>();
  private final Map<Series, NavigableMap<Integer, Integer>> state = new HashMap<>();
  private final List<Series> all = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>(List.of(Source.values()));

  @Test
  void besideCorrectionsSplitsFailoversAndExpiry() throws IOException, SQLException {
    run(
        """
        CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, state TEXT,
          PRIMARY KEY (farm, turbine, time)) WITH (regions = 2, ttl = '30 days');
        CREATE TABLE farms (farm TEXT PRIMARY KEY);
        INSERT INTO farms VALUES ('a'), ('b'), ('c'), ('d')
        """);
    run("CREATE VIEW plain AS SELECT * FROM fleet");
    run(
        "CREATE MATERIALIZED VIEW stored AS SELECT date_bin('1 minute', time) AS time, farm, turbine, max(power) AS power, max(state) AS state FROM fleet GROUP BY 1, 2, 3");
    for (String name : List.of("a t1", "a t2", "b t1", "c t3", "d t4")) {
      all.add(new Series(name.substring(0, 1), name.substring(2)));
      power.put(all.getLast(), new TreeMap<>());
      state.put(all.getLast(), new TreeMap<>());
    }
    for (int round = 0; round < 7; round++) {
      writeSome(round < 6 ? 0 : EXPIRES_TO);
      switch (round) {
        case 1 -> cluster.flush(database);
        case 2 -> correct();
        case 3 -> cluster.split(database, "fleet");
        case 4 -> cluster.failOver(database);
        case 5 -> expire();
        case 6 -> cluster.compact(database);
        default -> {}
      }
      for (int query = 0; query < 40; query++) {
        compareGroups();
      }
      compareFrames();
    }
  }

  /** Bursts of close samples, between silences of many lengths. Later series send fewer. */
  private void writeSome(int earliest) throws SQLException {
    StringJoiner rows = new StringJoiner(", ", "INSERT INTO fleet VALUES ", "");
    for (Series series : all) {
      int pause = 100 << all.indexOf(series);
      for (int minute = earliest + random.nextInt(pause);
          minute < MINUTES;
          minute += random.nextInt(4) == 0 ? 1 + random.nextInt(pause) : pick(List.of(1, 5, 10))) {
        if (minute >= EXPIRES_FROM && minute < EXPIRES_TO) {
          continue;
        }
        Integer kw = random.nextInt(4) == 0 ? null : random.nextInt(2000);
        Integer code = kw != null && random.nextBoolean() ? null : random.nextInt(2);
        rows.add(
            "(%s, '%s', '%s', %d, (%d)::text)"
                .formatted(literal(minute), series.farm, series.turbine, kw, code));
        if (kw != null) {
          power.get(series).put(minute, kw);
        }
        if (code != null) {
          state.get(series).put(minute, code);
        }
      }
    }
    run(rows.toString());
  }

  private void correct() throws IOException, SQLException {
    int from = random.nextInt(MINUTES);
    int to = from + random.nextInt(600);
    run("DELETE FROM fleet WHERE time >= %s AND time < %s".formatted(literal(from), literal(to)));
    forget(from, to);
    run("UPDATE fleet SET power = power + 1 WHERE power < 700");
    power.values().forEach(each -> each.replaceAll((_, kw) -> kw < 700 ? kw + 1 : kw));
    run("UPDATE fleet SET power = NULL, state = '1' WHERE power > 1700");
    for (Series series : all) {
      for (var sample : new TreeMap<>(power.get(series)).entrySet()) {
        if (sample.getValue() > 1700) {
          power.get(series).remove(sample.getKey());
          state.get(series).put(sample.getKey(), 1);
        }
      }
    }
    cluster.flush(database);
  }

  /** The materialized view keeps what the table loses. */
  private void expire() throws SQLException {
    long age = start.until(Instant.now(), ChronoUnit.MINUTES) - EXPIRES_FROM;
    run("ALTER TABLE fleet SET (ttl = '%d minutes')".formatted(age));
    forget(0, EXPIRES_FROM);
    sources.remove(Source.MATERIALIZED_VIEW);
  }

  private void forget(int from, int to) {
    List.of(power, state)
        .forEach(field -> field.values().forEach(each -> each.subMap(from, to).clear()));
  }

  /** One call, and what it makes of the minutes that count. */
  private record Call(String function, boolean ofState, boolean isLinear, int maxGap) {
    String sql(String over) {
      String method = isLinear ? "'linear'" : "'locf'";
      String gap =
          maxGap == PlainSignal.ANY_GAP ? "" : ", max_gap => '%d minutes'".formatted(maxGap);
      String arguments =
          switch (function) {
            case "integral" -> "power, time, INTERVAL '1 minute', " + method;
            case "duration_where" -> "state = '1', time";
            default -> (ofState ? "state" : "power") + ", time, " + method;
          };
      String call = function + "(" + arguments + gap + ")" + over;
      return function.matches("coverage|duration_where")
          ? "extract(epoch FROM " + call + ") / 60"
          : call;
    }

    /** NaN stands for NULL. */
    double of(DoubleSummaryStatistics minutes, boolean hasSample) {
      return switch (function) {
        case "coverage" -> (double) minutes.getCount();
        case "time_weighted_avg" -> minutes.getSum() / (double) minutes.getCount();
        default -> minutes.getCount() > 0 || hasSample ? minutes.getSum() : Double.NaN;
      };
    }
  }

  private List<Call> anyCalls() {
    List<Call> calls = new ArrayList<>();
    int usual = pick(GAPS);
    for (int count = random.nextInt(1, 5); calls.size() < count; ) {
      String function =
          pick(List.of("integral", "time_weighted_avg", "coverage", "duration_where"));
      boolean isHeld = function.equals("duration_where");
      boolean ofState = isHeld || (function.equals("coverage") && random.nextInt(3) == 0);
      int gap = random.nextBoolean() ? usual : pick(GAPS);
      // Without a longest gap, a mean has a rule for instants that TimeWeightedModelTest checks.
      if (gap != PlainSignal.ANY_GAP || !function.equals("time_weighted_avg")) {
        calls.add(new Call(function, ofState, !isHeld && random.nextBoolean(), gap));
      }
    }
    return calls;
  }

  private NavigableMap<Integer, Integer> samplesOf(Call call, Series series) {
    return (call.ofState ? state : power).get(series);
  }

  private void compareGroups() throws SQLException {
    int from = random.nextInt(-100, MINUTES);
    int to = from + 1 + random.nextInt(random.nextBoolean() ? 60 : MINUTES);
    int width = pick(List.of(0, 0, 10, 120));
    boolean fillsGaps = width > 0 && random.nextBoolean();
    String key = pick(List.of("farm", "turbine"));
    String bucket =
        "time_bucket%s('%d minutes', time)".formatted(fillsGaps ? "_gapfill" : "", width);
    List<Call> calls = anyCalls();
    String sql =
        "SELECT %s, (extract(epoch FROM %s) - %d)::bigint / 60, %s%s FROM %s WHERE time >= %s AND time < %s GROUP BY 1%s"
            .formatted(
                key,
                width == 0 ? literal(from) : bucket,
                start.getEpochSecond(),
                calls.stream().map(each -> each.sql("")).collect(Collectors.joining(", ")),
                random.nextInt(4) == 0 ? ", count(*)" : "",
                pick(sources).sql,
                literal(from),
                literal(to),
                width == 0 ? "" : ", " + bucket);

    Map<String, double[]> expected = new HashMap<>();
    all.stream()
        .collect(Collectors.groupingBy(each -> key.equals("farm") ? each.farm : each.turbine))
        .forEach((name, group) -> {
          boolean isKnown = hasRow(group, from, to);
          for (Call call : calls) {
            isKnown |= minutesOf(call, group, from, to).getCount() > 0;
          }
          int step = width == 0 ? to - from : width;
          for (int at = width == 0 ? from : Math.floorDiv(from, width) * width;
              at < to;
              at += step) {
            int first = Math.max(from, at);
            int end = Math.min(to, at + step);
            if ((width > 0 && !fillsGaps) ? hasRow(group, first, end) : isKnown) {
              expected.put(
                  name + " " + at,
                  calls.stream()
                      .mapToDouble(call ->
                          call.of(
                              minutesOf(call, group, first, end),
                              group.stream()
                                  .anyMatch(
                                      each -> !samplesOf(call, each).subMap(first, end).isEmpty())))
                      .toArray());
            }
          }
        });
    compare(sql, expected);
  }

  private void compareFrames() throws SQLException {
    Series series = pick(all);
    int length = pick(List.of(15, 300));
    List<Call> calls = anyCalls();
    String sql =
        "SELECT farm, (extract(epoch FROM time) - %d)::bigint / 60, %s FROM fleet WHERE farm = '%s' AND turbine = '%s' WINDOW w AS (ORDER BY time RANGE '%d minutes' PRECEDING)"
            .formatted(
                start.getEpochSecond(),
                calls.stream().map(each -> each.sql(" OVER w")).collect(Collectors.joining(", ")),
                series.farm,
                series.turbine,
                length);
    Map<String, double[]> expected = new HashMap<>();
    for (var field : List.of(power, state)) {
      for (int minute : field.get(series).keySet()) {
        double[] values = new double[calls.size()];
        for (int i = 0; i < values.length; i++) {
          Call call = calls.get(i);
          var frame = samplesOf(call, series).subMap(minute - length, true, minute, true);
          values[i] =
              call.of(
                  new PlainSignal(frame, call.isLinear, call.maxGap)
                      .over(minute - length, frame.isEmpty() ? minute - length : frame.lastKey()),
                  !frame.isEmpty());
        }
        expected.put(series.farm + " " + minute, values);
      }
    }
    compare(sql, expected);
  }

  private boolean hasRow(List<Series> group, int from, int to) {
    return group.stream()
        .anyMatch(each ->
            !power.get(each).subMap(from, to).isEmpty()
                || !state.get(each).subMap(from, to).isEmpty());
  }

  private DoubleSummaryStatistics minutesOf(Call call, List<Series> group, int from, int to) {
    var minutes = new DoubleSummaryStatistics();
    group.forEach(each ->
        minutes.combine(
            new PlainSignal(samplesOf(call, each), call.isLinear, call.maxGap).over(from, to)));
    return minutes;
  }

  private void compare(String sql, Map<String, double[]> expected) throws SQLException {
    List<List<Object>> rows = Jdbc.query(connection, sql);
    assertThat(rows)
        .as(sql)
        .map(row -> row.get(0) + " " + row.get(1))
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
    for (List<Object> row : rows) {
      double[] values = expected.get(row.get(0) + " " + row.get(1));
      for (int i = 0; i < values.length; i++) {
        double actual = row.get(2 + i) instanceof Number number ? number.doubleValue() : Double.NaN;
        assertThat(actual)
            .as("aggregate %d of %s in %s", i, row, sql)
            .isCloseTo(values[i], within(1e-5));
      }
    }
  }

  private String literal(int minute) {
    return "TIMESTAMPTZ '" + start.plus(minute, ChronoUnit.MINUTES) + "'";
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
