package io.tallow.acceptance.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends every kind of statement with two of its sizes large, each within its own limit, to nodes
 * with small heaps. It must run or be refused, no node may die, and another tenant must be served.
 * Each of two storage nodes is the other's heir, and at the end one takes everything over.
 *
 * <p>{@code -Dtallow.seed} picks other pairs of sizes, and {@code -Dtallow.pairs} more of them.
 */
class LimitProductsTest {
  private static final List<String> SMALL_HEAPS =
      List.of(
          "env",
          "TALLOW_GATEWAY_JAVA_OPTIONS=-Xmx400m",
          "TALLOW_STORAGE_JAVA_OPTIONS=-Xms128m -Xmx300m",
          "TALLOW_COORDINATOR_JAVA_OPTIONS=-Xmx300m");

  enum Size {
    ROWS(40_000),
    COLUMNS(600),
    DEFAULTS(600),
    CHARACTERS(16_000),
    TERMS(200),
    NESTING(29),
    STATEMENTS(100);

    final int large;

    Size(int large) {
      this.large = large;
    }
  }

  static List<Set<Size>> pairs() {
    List<Set<Size>> pairs = new ArrayList<>();
    for (Size one : Size.values()) {
      EnumSet.allOf(Size.class).stream()
          .filter(other -> other.compareTo(one) > 0)
          .forEach(other -> pairs.add(EnumSet.of(one, other)));
    }
    Collections.shuffle(pairs, new Random(Long.getLong("tallow.seed", 1)));
    return pairs.stream().limit(Integer.getInteger("tallow.pairs", 2)).toList();
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void everyStatementRunsOrIsRefused(Set<Size> large, @TempDir Path folder) throws Exception {
    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 2, 1, 1), folder, 0, SMALL_HEAPS);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      TallowClient client = cluster.client().withTimeout(Duration.ofSeconds(90));
      client.execute(null, "CREATE DATABASE greedy WITH (regions = 1, statement_timeout = '5 s')");
      client.execute(null, "CREATE DATABASE quiet");
      int served = 0;
      for (String statement : new Statements(large).all()) {
        String what = large + " " + statement.substring(0, Math.min(70, statement.length()));
        Future<Reply> sent = threads.submit(() -> client.sql("greedy", statement));
        try {
          do {
            client.store("quiet", "m v=1 " + served++);
            assertThat(client.execute("quiet", "SELECT count(*) FROM m").integer(0, 0))
                .isEqualTo(served);
            Thread.sleep(100);
          } while (!sent.isDone());
          assertThat(sent.get().status())
              .as("%s: %s", what, sent.get())
              .isIn(200, 400, 404, 409, 413, 503);
          // This needs a node of every role, and nothing restarts one that has died.
          client.store("quiet", "table" + served + " v=1 1");
        } catch (IOException | ExecutionException failure) {
          throw new AssertionError("nobody was served after " + what, failure);
        }
      }
      assertThat(List.of(cluster.isAlive("storage-1"), cluster.isAlive("storage-2")))
          .containsOnly(true);

      long inAssets = client.execute("greedy", "SELECT count(*) FROM assets").integer(0, 0);
      cluster.kill("storage-1");
      assertThat(client.execute("quiet", "SELECT count(*) FROM m").integer(0, 0)).isEqualTo(served);
      assertThat(client.execute("greedy", "SELECT count(*) FROM assets").integer(0, 0))
          .isEqualTo(inAssets);
    }
  }

  private record Statements(Set<Size> large) {
    List<String> all() {
      String columns =
          list(Size.COLUMNS, "c%d TEXT"::formatted, ", ")
              + ", "
              + list(
                  Size.DEFAULTS,
                  i -> "d" + i + (i % 2 == 0 ? " BIGINT DEFAULT 0" : " TIMESTAMPTZ DEFAULT now()"),
                  ", ");
      String names = list(Size.COLUMNS, "c%d"::formatted, ", ");
      String text = "repeat('x', " + of(Size.CHARACTERS) + ")";
      String series = " FROM generate_series(1, " + of(Size.ROWS) + ") g";
      String source = "SELECT g, " + list(Size.COLUMNS, _ -> text, ", ") + series;
      String set = " SET " + list(Size.COLUMNS, i -> "c" + i + " = " + text, ", ");
      String where = " WHERE " + condition(text);
      List<String> all = new ArrayList<>();
      all.add(
          "CREATE TABLE fleet (time TIMESTAMPTZ DEFAULT now(), k BIGINT, "
              + columns
              + ", PRIMARY KEY (k, time))");
      all.add("CREATE TABLE assets (k BIGINT PRIMARY KEY, " + columns + ")");
      for (String table : List.of("fleet", "assets")) {
        String insert = "INSERT INTO " + table + " (k, " + names + ") " + source;
        all.add("INSERT INTO " + table + " (k) SELECT g" + series);
        all.add("UPDATE " + table + set + where);
        all.add("UPDATE " + table + set + where + " RETURNING k");
        all.add(insert + " ON CONFLICT DO NOTHING");
        all.add(insert);
      }
      all.add(
          "BEGIN; INSERT INTO assets (k) SELECT -g" + series + " ON CONFLICT DO NOTHING; COMMIT");
      all.add(
          "BEGIN; " + list(Size.STATEMENTS, _ -> "UPDATE assets" + set + where, "; ") + "; COMMIT");
      all.add("SELECT count(*) FROM (SELECT DISTINCT * FROM fleet" + where + ") found");
      all.add(
          "SELECT "
              + list(Size.COLUMNS, _ -> "pg_cancel_backend(1)", ", ")
              + series
              + " LIMIT 1000");
      String coverages =
          list(
              Size.COLUMNS,
              i -> "coverage(c%d, time, 'locf', max_gap => '%d ms')".formatted(i, 1 + i),
              ", ");
      all.add(
          "SELECT k, "
              + coverages
              + " FROM fleet"
              + where
              + " AND time > now() - INTERVAL '1 second' GROUP BY k LIMIT 1000");
      all.add("CREATE TABLE copied AS SELECT * FROM fleet" + where + " ORDER BY c0");
      String aggregates =
          list(Size.COLUMNS, i -> "max(c%d || %s) AS m%1$d".formatted(i, text), ", ");
      all.add(
          "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', time) AS time, "
              + aggregates
              + " FROM fleet GROUP BY 1");
      all.add("SELECT count(m0) FROM hourly");
      all.add(
          list(
              Size.STATEMENTS, i -> "CREATE VIEW v" + i + " AS SELECT * FROM fleet" + where, "; "));
      all.add(list(Size.STATEMENTS, i -> "ALTER TABLE assets ADD added" + i + " BIGINT", "; "));
      all.add("DELETE FROM fleet WHERE k IN (SELECT k FROM assets" + where + ")");
      all.add("DELETE FROM assets" + where);
      return all;
    }

    private String condition(String text) {
      String term = "k::text <> (SELECT " + text + " || %d)";
      String nested =
          "(".repeat(of(Size.NESTING)) + term + ") BETWEEN false AND true".repeat(of(Size.NESTING));
      return list(Size.TERMS, nested::formatted, " AND ");
    }

    private String list(Size size, IntFunction<String> item, String separator) {
      return IntStream.range(0, of(size)).mapToObj(item).collect(joining(separator));
    }

    private int of(Size size) {
      return large.contains(size) ? size.large : 1;
    }
  }
}
