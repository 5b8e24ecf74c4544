package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/**
 * The coordinators lose the second half of a random history. No row may change that this half left
 * alone, each other cell has one of its values from that half, and every value fits its type.
 */
final class RandomLossTest {
  private static final String DATABASE = "south";
  private static final String TIME = "'2020-01-01'";
  private static final List<String> TYPES =
      List.of("smallint", "integer", "bigint", "double precision", "text");
  private static final List<Long> LEAST_OF_TYPE =
      List.of(0L, 100_000L, 5_000_000_000L, 6_000_000_000L, 7_000_000_000L);

  /** Up to this type, a widening keeps the column's id. */
  private static final int BIGINT = 2;

  private static final String NULL = "null";
  private static final String ABSENT = "absent";

  @Test
  void onlyWhatWasWrittenSinceIsLost() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-30"), seed -> new Run(seed, 0, BIGINT).check()))
        .isEmpty();
  }

  @Test
  void alsoWhereAWiderTypeIsStoredAnotherWay() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-20"),
                seed -> new Run(seed, BIGINT, TYPES.size() - 1).check()))
        .isEmpty();
  }

  /** Its owner ran on, and deleted an uncommitted manifest that the salvage had adopted. */
  @Test
  void aSeedThatOnceFailed() {
    assertThat(SimulationTest.failureOf(460, seed -> new Run(seed, 0, BIGINT).check())).isEmpty();
  }

  private static final class Run {
    final Stage stage;
    final TextClient client;
    final RandomGenerator random;
    final Map<String, String> rows = new TreeMap<>();

    /** What each key that the lost half wrote has had since the copy. */
    final Map<String, Set<String>> had = new HashMap<>();

    final int lastType;
    int type;
    int values;
    boolean hasView = true;
    boolean hasColumn = true;
    boolean isCopied;

    Run(long seed, int firstType, int lastType) {
      this.lastType = lastType;
      type = firstType;
      Duration flushAge = Duration.ofSeconds(List.of(2, 15, 3600).get((int) (seed % 3)));
      stage =
          new Stage(seed, flushAge, seed % 2 == 0 ? SimulatedCluster::keepOneCoordinator : _ -> {});
      stage.stopLoad();
      client = new TextClient(stage.world, stage.cluster);
      random = stage.world.random();
      client.decide(null, "CREATE DATABASE south WITH (regions = 2)");
      sql(
          "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n %s, m BIGINT, PRIMARY KEY (k, time))"
              .formatted(TYPES.get(type)));
      sql(SqlStage.viewWithTtl("none"));
    }

    String check() {
      takeSteps(random.nextInt(12));
      Runnable loseLaterEntries = stage.consensus.rollBackLater();
      isCopied = true;
      takeSteps(random.nextInt(25));
      if (hasColumn) {
        assertThat(read()).as("before the loss").isEqualTo(rows);
      }
      try {
        stage.acceptLoss(stage.cluster.machines(Role.COORDINATOR), loseLaterEntries);
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
      stage.world.runFor(Duration.ofSeconds(15));

      if (!client.decide(DATABASE, "SELECT n FROM t").succeeded() && !hasColumn) {
        assertThat(sql("SELECT m FROM t")).allMatch(row -> row.equals(List.of(1L)));
        return "the column is dropped again";
      }
      String declared =
          sql("SELECT data_type FROM information_schema.columns WHERE table_name = 't' AND column_name = 'n'")
              .getFirst()
              .getFirst()
              .toString();
      if (type > BIGINT && TYPES.indexOf(declared) < type) {
        // No flush has shown the last type, so a new row lacks the value that was logged under it.
        had.values().stream()
            .filter(values -> values.contains(ABSENT))
            .forEach(values -> values.add(NULL));
      }
      Map<String, String> found = read();
      for (int i = 0; i < 8; i++) {
        String key = "k" + i;
        assertThat(found.getOrDefault(key, ABSENT))
            .as(key)
            .isIn(had.getOrDefault(key, Set.of(rows.getOrDefault(key, ABSENT))));
      }
      assertThat(sql("SELECT n::double precision::bigint::" + declared + " FROM t"))
          .hasSize(found.size());
      if (client.decide(DATABASE, "SELECT * FROM v").succeeded()) {
        assertThat(sql("SELECT k, n::bigint FROM v ORDER BY k"))
            .isEqualTo(sql("SELECT k, n::bigint FROM t ORDER BY k"));
      }

      sql("INSERT INTO t (time, k, n) VALUES (%s, 'new', 1)".formatted(TIME));
      found.put("new", "1");
      stage.cluster.machines().forEach(Machine::losePower);
      stage.cluster.machines().forEach(stage.cluster::bootIfDown);
      stage.world.runFor(Duration.ofSeconds(10));
      assertThat(read()).isEqualTo(found);
      assertThat(stage.cluster.refusals).isEmpty();
      return found.size() + " rows are left";
    }

    void takeSteps(int count) {
      for (int i = 0; i < count; i++) {
        step("k" + random.nextInt(8));
      }
    }

    void step(String key) {
      switch (random.nextInt(14)) {
        case 0 -> correct(key, ABSENT, "DELETE FROM t");
        case 1 -> correct(key, NULL, "UPDATE t SET n = NULL");
        case 2 -> {
          String value = nextValue();
          correct(key, value, "UPDATE t SET n = " + value);
        }
        case 3 -> {
          type = Math.min(type + 1, lastType);
          alter("ALTER n TYPE " + TYPES.get(type));
        }
        case 4 -> alter("ALTER n SET DEFAULT 7");
        case 5 -> {
          if (isCopied && random.nextInt(3) == 0) {
            alter("DROP n");
            hasColumn = false;
          }
        }
        case 6 -> stage.run(new Operation.SplitRegion(anyRegion().id()));
        case 7 -> stage.run(new Operation.MoveRegion(anyRegion().id(), null));
        case 8 -> {
          stage.killForAWhile(stage.owner(anyRegion()), Duration.ofSeconds(1));
          stage.world.runFor(Duration.ofSeconds(4));
        }
        case 9 -> stage.world.runFor(Duration.ofSeconds(random.nextInt(1, 30)));
        default -> {
          // A NULL would leave an existing row's value as it is.
          String value = !rows.containsKey(key) && random.nextInt(3) == 0 ? NULL : nextValue();
          change(key, value, "INSERT INTO t VALUES (%s, '%s', %s, 1)".formatted(TIME, key, value));
        }
      }
    }

    void alter(String action) {
      if (hasView) {
        sql("DROP MATERIALIZED VIEW v");
        hasView = false;
      }
      if (hasColumn) {
        sql("ALTER TABLE t " + action);
      }
    }

    void correct(String key, String value, String statement) {
      if (rows.containsKey(key)) {
        change(key, value, statement + " WHERE k = '" + key + "'");
      }
    }

    void change(String key, String value, String statement) {
      if (!hasColumn) {
        return;
      }
      sql(statement);
      if (isCopied) {
        historyOf(key).add(value);
      }
      rows.put(key, value);
      rows.remove(key, ABSENT);
    }

    Set<String> historyOf(String key) {
      return had.computeIfAbsent(key, _ -> new HashSet<>(Set.of(rows.getOrDefault(key, ABSENT))));
    }

    String nextValue() {
      return Long.toString(LEAST_OF_TYPE.get(type) + 100 + values++);
    }

    Region anyRegion() {
      var catalog = stage.state().catalog();
      long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
      List<Region> regions = new ArrayList<>(stage.state().regions().ofTable(table));
      return regions.get(random.nextInt(regions.size()));
    }

    Map<String, String> read() {
      Map<String, String> found = new TreeMap<>();
      for (List<Object> row : sql("SELECT k, n::double precision::bigint FROM t")) {
        assertThat(found.put(row.getFirst().toString(), String.valueOf(row.getLast()))).isNull();
      }
      return found;
    }

    List<List<Object>> sql(String statement) {
      LoggerFactory.getLogger(RandomLossTest.class)
          .info("{}: {}", isCopied ? "lost" : "kept", statement);
      var answer = client.decide(DATABASE, statement);
      assertThat(answer.error()).as(statement).isEmpty();
      return answer.rows().rows();
    }
  }
}
