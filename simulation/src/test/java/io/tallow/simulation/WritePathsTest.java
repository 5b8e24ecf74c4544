package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.controlroom.PlainSignal;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Archived;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes random rows in every way that a client can, among changes of the TTL and the default,
 * repeats under a key, undone drops, failovers, an attach and a restore. The table and its view
 * must equal a plain model.
 */
final class WritePathsTest {
  private enum Way {
    LINES,
    INSERT,
    INSERT_SELECT,
    PLAIN_UPSERT,
    READING_UPSERT,
    BLOCK,
    RELOAD
  }

  private record Key(String tag, int daysOld) {}

  @TempDir Path backups;

  @Test
  void everyWayOfWritingAgreesWithTheModel() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-60"),
                seed -> new Run(seed).check(backups.resolve("seed" + seed))))
        .isEmpty();
  }

  private static final class Run {
    private static final String DATABASE = "south";
    private static final int STEPS = 25;
    private static final String ALL_ROWS = "SELECT * FROM t ORDER BY k, time";

    private final Stage stage;
    private final TextClient client;

    /** Apart from the world's, so that a seed keeps its statements when the nodes change. */
    private final Random random;

    private final Random faults;
    private final Instant start;
    private final boolean hasView;
    private final boolean hasAlert;

    /** Whether a shorter TTL only hides rows, and a drop can be undone. */
    private final boolean hasWindow;

    private final List<String> sent = new ArrayList<>();
    private final List<Runnable> repeats = new ArrayList<>();
    private final Map<Key, Map<String, Long>> rows = new HashMap<>();
    private final Map<Key, Map<String, Long>> expired = new HashMap<>();
    private Long byDefault;
    private int ttlDays;
    private int databaseTtlDays;
    private boolean followsDatabase;
    private int shortestTtlDays;
    private long values;

    Run(long seed) {
      hasAlert = seed % 3 == 0;
      stage = new Stage(seed, null, cluster -> cluster.runsAlerts = hasAlert);
      stage.stopLoad();
      client = new TextClient(stage.world, stage.cluster);
      random = new Random(new Random(seed).nextLong());
      faults = new Random(~seed);
      start = Instant.EPOCH.plusNanos(stage.world.wallNanos()).truncatedTo(ChronoUnit.HOURS);
      hasView = random.nextBoolean();
      hasWindow = random.nextBoolean();
      byDefault = random.nextBoolean() ? null : -1L;
      ttlDays = anyTtl();
      shortestTtlDays = ttlDays;
      databaseTtlDays = ttlDays;
      followsDatabase = random.nextBoolean();
    }

    int check(Path backup) {
      run(
          "CREATE DATABASE south WITH (regions = 2, ttl = '%d days', undrop_window = '%s'%s)"
              .formatted(
                  ttlDays,
                  hasWindow ? "1 day" : "none",
                  random.nextBoolean() ? ", max_series = 100" : ""));
      run(
          "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, a BIGINT%s, b BIGINT%s, c FLOAT8, PRIMARY KEY (k, time)) WITH (ttl = '%s')"
              .formatted(
                  random.nextBoolean() ? " NOT NULL" : "",
                  byDefault == null ? "" : " DEFAULT " + byDefault,
                  followsDatabase ? "default" : ttlDays + " days"));
      if (hasView) {
        run(
            "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS time, k, max(a) AS a, max(b) AS b, max(c) AS c FROM t GROUP BY 1, 2");
      }
      if (hasAlert) {
        run("CREATE ALERT present EVERY '1 second' KEY (k) AS SELECT k FROM t");
      }
      var archive =
          StageArchive.start(stage, backup.resolveSibling(backup.getFileName() + "-archive"));
      Archived.Wish moment = null;
      List<List<Object>> rowsThen = null;
      CompletableFuture<Void> fetches = stage.cluster.fetches().hold();
      // A restore brings back no rows that a shorter TTL hides, and the model has no rule for that.
      int attachesAt = hasWindow ? STEPS : stage.world.random().nextInt(STEPS);
      for (int i = 0; i < STEPS; i++) {
        step();
        failOverSometimes();
        compare(DATABASE);
        if (i == STEPS / 2) {
          rowsThen = client.decide(DATABASE, ALL_ROWS).rows().rows();
          moment = archive.moment();
        }
        if (i == attachesAt) {
          sent.add("it is attached from its archive");
          archive.reattach(client, DATABASE);
          repeats.clear();
        } else if (i == attachesAt + STEPS / 2) {
          fetches.complete(null);
        }
      }
      archive.awaitRound();
      archive.restore("latest", DATABASE, archive.latest(), null);
      compare("latest");
      archive.restore("earlier", DATABASE, moment, null);
      assertThat(client.decide("earlier", ALL_ROWS).rows().rows())
          .as("%s", sent)
          .isEqualTo(rowsThen);
      assertThat(stage.run(new Operation.Backup(DATABASE, backup.toString())).failure()).isNull();
      assertThat(stage.run(new Operation.Restore("copy", backup.toString(), null)).failure())
          .as("%s", sent)
          .isNull();
      compare("copy");
      return sent.size();
    }

    private void step() {
      switch (random.nextInt(16)) {
        case 0, 1 -> setTtlOfTable();
        case 14, 15 -> setTtlOfDatabase();
        case 2 -> {
          sent.add("a minute passes");
          stage.world.runFor(Duration.ofMinutes(1));
        }
        case 3 -> {
          if (hasWindow) {
            run(pick(List.of("DROP TABLE t CASCADE", "TRUNCATE t", "DELETE FROM t")));
            if (random.nextBoolean()) {
              setTtlOfDatabase();
            }
            run("UNDROP TABLE t");
          }
        }
        case 4 -> {
          if (!hasView) {
            byDefault = - ++values;
            run("ALTER TABLE t ALTER b SET DEFAULT " + byDefault);
          }
        }
        case 5 -> {
          if (!repeats.isEmpty()) {
            pick(repeats).run();
          }
        }
        case 6 -> {
          String tag = anyTag();
          run("DELETE FROM t WHERE k = '" + tag + "'");
          List.of(rows, expired)
              .forEach(each -> each.keySet().removeIf(key -> key.tag().equals(tag)));
        }
        default -> write(pick(List.of(Way.values())));
      }
    }

    /** An heir hears of a write within 5 s, and then has the region open with it or without. */
    private void failOverSometimes() {
      if (faults.nextInt(8) == 0) {
        stage.world.runFor(Duration.ofMillis(faults.nextInt(6000)));
        List<Machine> nodes = stage.cluster.machines(Role.STORAGE);
        sent.add("a storage node dies");
        stage.killForAWhile(nodes.get(faults.nextInt(nodes.size())), Duration.ofSeconds(1));
        stage.world.runFor(Duration.ofSeconds(2));
      }
    }

    private void setTtlOfTable() {
      followsDatabase = random.nextInt(3) == 0;
      int days = followsDatabase ? databaseTtlDays : anyTtl();
      run("ALTER TABLE t SET (ttl = '%s')".formatted(followsDatabase ? "default" : days + " days"));
      noteTtl(days);
    }

    private void setTtlOfDatabase() {
      databaseTtlDays = anyTtl();
      run("ALTER DATABASE south SET (ttl = '" + databaseTtlDays + " days')");
      if (followsDatabase) {
        noteTtl(Math.max(ttlDays, databaseTtlDays));
      }
    }

    private void noteTtl(int days) {
      ttlDays = days;
      shortestTtlDays = Math.min(shortestTtlDays, days);
      if (!hasWindow) {
        List.copyOf(rows.keySet()).stream()
            .filter(key -> key.daysOld() > days)
            .forEach(key -> expired.put(key, rows.remove(key)));
      }
    }

    private void write(Way way) {
      int daysOld = pick(List.of(0, 0, 15, 25, 35));
      List<Key> keys =
          List.of(anyTag(), anyTag()).stream()
              .distinct()
              .map(tag -> new Key(tag, daysOld))
              .toList();
      Map<String, Long> fields = new LinkedHashMap<>(Map.of("a", ++values));
      for (String field : List.of("b", "c")) {
        if (random.nextBoolean()) {
          fields.put(
              field, way != Way.LINES && random.nextBoolean() ? null : Long.valueOf(++values));
        }
      }
      Answer answer =
          way == Way.LINES
              ? sendLines(keys, fields)
              : send(statement(way, keys, fields), way.compareTo(Way.READING_UPSERT) >= 0);
      // Only an upsert's NULL clears a stored value.
      boolean clears = sent.getLast().contains("ON CONFLICT");

      // A view may keep a time closed that has once expired.
      if (daysOld > ttlDays || daysOld < shortestTtlDays || !hasView) {
        assertThat(answer.status() / 100)
            .as("%s after %s", answer.error(), history())
            .isEqualTo(daysOld < ttlDays ? 2 : 4);
      }
      if (answer.succeeded()) {
        if (way == Way.RELOAD) {
          rows.clear();
          expired.clear();
        }
        for (Key key : keys) {
          Map<String, Long> stored = new HashMap<>(fields);
          stored.values().removeIf(value -> value == null && !clears && rows.containsKey(key));
          rows.computeIfAbsent(key, _ -> newRow()).putAll(stored);
        }
      }
    }

    private Map<String, Long> newRow() {
      Map<String, Long> row = new HashMap<>();
      row.put("b", byDefault);
      return row;
    }

    /** Column c holds each number as a turbine would send it, and so in a float cell. */
    private static Double widened(Long number) {
      return number == null ? null : Double.valueOf((float) (number + 0.1));
    }

    private static String spell(Map.Entry<String, Long> field, String ofInteger, String ofFloat) {
      return field.getKey().equals("c")
          ? widened(field.getValue()) + ofFloat
          : field.getValue() + ofInteger;
    }

    private Answer sendLines(List<Key> keys, Map<String, Long> fields) {
      String given =
          fields.entrySet().stream()
              .map(field -> field.getKey() + "=" + spell(field, "i", ""))
              .collect(joining(","));
      String lines =
          keys.stream()
              .map(key -> "t,k=%s %s %d".formatted(key.tag(), given, nanosOf(key)))
              .collect(joining("\n"));
      sent.add(lines);
      return client.untilDecided(() -> client.write(DATABASE, lines));
    }

    private String statement(Way way, List<Key> keys, Map<String, Long> fields) {
      String given =
          fields.entrySet().stream()
              .map(field -> spell(field, "::bigint", "::float8"))
              .collect(joining(", "));
      String list =
          keys.stream()
              .map(key -> "(TIMESTAMPTZ '%s', '%s', %s)".formatted(timeOf(key), key.tag(), given))
              .collect(joining(", ", "VALUES ", ""));
      String into = "INSERT INTO t (time, k, " + String.join(", ", fields.keySet()) + ") ";
      String upsert =
          into
              + list
              + fields.keySet().stream()
                  .map(field -> field + " = EXCLUDED." + field)
                  .collect(joining(", ", " ON CONFLICT (k, time) DO UPDATE SET ", ""));
      return switch (way) {
        case LINES -> throw new IllegalArgumentException("lines are no statement");
        case INSERT -> into + list;
        case INSERT_SELECT -> into + "SELECT * FROM (" + list + ") given";
        case PLAIN_UPSERT -> upsert;
        case READING_UPSERT -> upsert + " WHERE t.a < EXCLUDED.a";
        case BLOCK ->
            "ALTER TABLE t ADD unused" + values + " TEXT; " + pick(List.of(into + list, upsert));
        case RELOAD -> "TRUNCATE t; " + pick(List.of(into + list, upsert));
      };
    }

    private void run(String statement) {
      assertThat(send(statement, true).error()).as(this::history).isEmpty();
    }

    /** A plain write is promised to be stored again when it is repeated, and anything else once. */
    private Answer send(String statement, boolean takesEffectOnce) {
      String key = "statement " + sent.size();
      Answer answer = sendUnder(key, statement);
      if (takesEffectOnce && answer.succeeded()) {
        repeats.add(
            () -> assertThat(sendUnder(key, statement).error()).as(this::history).isEmpty());
      }
      return answer;
    }

    private Answer sendUnder(String key, String statement) {
      sent.add(key + ": " + statement);
      return client.untilDecided(
          () -> client.sql(DATABASE, statement, key, () -> completedFuture(null)));
    }

    private void compare(String database) {
      Map<Key, Map<String, Long>> visible = new HashMap<>(rows);
      visible.keySet().removeIf(key -> key.daysOld() > ttlDays);
      compare(database, "t", visible);
      if (hasAlert && database.equals(DATABASE)) {
        SqlStage.awaitAlarms(
            stage, client, visible.keySet().stream().map(Key::tag).toList(), history());
      } else if (hasAlert) {
        assertThat(client.decide(database, "SHOW ALERTS").rows().rows())
            .map(row -> row.subList(0, 2))
            .as("a copy's alert is paused")
            .containsExactly(List.of("present", 1L));
      }
      if (hasView) {
        Map<Key, Map<String, Long>> counted = new HashMap<>(expired);
        counted.putAll(rows);
        compare(database, "v", counted);
      }
    }

    private void compare(String database, String table, Map<Key, Map<String, Long>> model) {
      Answer answer = client.decide(database, "SELECT time, k, a, b, c FROM " + table);
      assertThat(answer.error()).as(this::history).isEmpty();
      List<List<Object>> expected = new ArrayList<>();
      model.forEach((key, row) ->
          expected.add(
              Arrays.asList(
                  nanosOf(key), key.tag(), row.get("a"), row.get("b"), widened(row.get("c")))));
      assertThat(answer.rows().rows())
          .as(() -> database + "." + table + " after " + history())
          .containsExactlyInAnyOrderElementsOf(expected);
      compareWeighed(database, table, model);
      if (table.equals("t")) {
        // In InfluxQL a row without fields is no point.
        expected.removeIf(row -> row.stream().skip(2).allMatch(Objects::isNull));
        // Its reader here gives a fraction as text.
        expected.forEach(row -> row.set(4, Objects.toString(row.get(4), null)));
        Answer points =
            client.untilDecided(() -> client.influxQl(database, "SELECT k, a, b, c FROM t"));
        assertThat(points.rows().rows())
            .as(() -> "InfluxQL of " + database + " after " + history())
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }

    /** Rows are 10 or 15 days apart, and the range starts between two of them. */
    private void compareWeighed(String database, String table, Map<Key, Map<String, Long>> model) {
      Map<String, NavigableMap<Integer, Long>> series = new HashMap<>();
      model.forEach((key, row) ->
          series
              .computeIfAbsent(key.tag(), _ -> new TreeMap<>())
              .put(-key.daysOld(), row.get("a")));
      List<List<Object>> expected = new ArrayList<>();
      series.forEach((tag, samples) -> {
        var held = new PlainSignal(samples, false, 7).over(-30, -1);
        long covered = new PlainSignal(samples, true, 10).over(-30, -1).getCount();
        if (held.getCount() > 0) {
          expected.add(List.of(tag, (long) held.getSum(), covered));
        }
      });
      String query =
          """
          SELECT k, integral(a, time, INTERVAL '1 day', 'locf', max_gap => '7 days')::bigint,
            extract(epoch FROM coverage(a, time, max_gap => '10 days'))::bigint / 86400
          FROM %s WHERE time >= '%s' AND time < '%s' GROUP BY k
          """
              .formatted(table, timeOf(new Key("", 30)), timeOf(new Key("", 1)));
      assertThat(client.decide(database, query).rows().rows())
          .as(() -> database + ": " + query + " after " + history())
          .containsExactlyInAnyOrderElementsOf(expected);
    }

    private String history() {
      return String.join("\n", sent);
    }

    private Instant timeOf(Key key) {
      return start.minus(Duration.ofDays(key.daysOld()));
    }

    private long nanosOf(Key key) {
      return ChronoUnit.NANOS.between(Instant.EPOCH, timeOf(key));
    }

    private int anyTtl() {
      return pick(List.of(10, 20, 30, 40, 40));
    }

    private String anyTag() {
      return pick(List.of("p", "q", "r", "s"));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
