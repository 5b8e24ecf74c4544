package io.tallow.simulation;

import static java.util.stream.Collectors.summarizingDouble;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.model.version.VersionRange;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Owners die at any moment after writes, flushes, corrections, blocks, changes of the TTL, splits,
 * moves, backups and an upgrade. Whatever their heirs had open, the rows, the totals by minute and
 * a view must then equal a plain model (S16).
 */
final class OpenHeirsTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long MINUTE = 60 * SECOND;

  @TempDir Path backups;

  @Test
  void aTakeoverGivesWhatAFreshOpeningWould() {
    var takeovers = new AtomicLong();
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-24"),
                seed -> takeovers.addAndGet(new Run(seed, backups.resolve("seed" + seed)).check())))
        .isEmpty();
    assertThat(takeovers).hasValueGreaterThan(SimulationTest.seeds("1-24").count());
  }

  private record Key(long series, long time) {}

  private static final class Run {
    private static final String DATABASE = "south";
    private static final int FARMS = 3;
    private static final int TURBINES = 4;
    private static final int STEPS = 30;

    private final Stage stage;
    private final TextClient client;
    private final Random random;
    private final Path backup;
    private final long start;

    /** A view outlives its rows, so a run has either that or changes of the TTL. */
    private final boolean hasView;

    private final Map<Key, Long> rows = new HashMap<>();
    private final List<String> done = new ArrayList<>();
    private boolean hasOldRows = true;
    private boolean isUpgraded;
    private int names;

    Run(long seed, Path backup) {
      this.backup = backup;
      random = new Random(new Random(seed).nextLong());
      hasView = random.nextBoolean();
      isUpgraded = random.nextInt(4) > 0;
      stage =
          new Stage(
              seed,
              Duration.ofSeconds(random.nextBoolean() ? 20 : 600),
              cluster -> {
                cluster.flushBytes = 1 << 20;
                if (!isUpgraded) {
                  coordinatorsOf(cluster)
                      .forEach(each -> cluster.install(each, new VersionRange(5, 5)));
                }
              });
      stage.slowLoad(Duration.ofSeconds(4));
      client = new TextClient(stage.world, stage.cluster);
      start = stage.world.wallNanos();
    }

    private static List<Machine> coordinatorsOf(SimulatedCluster cluster) {
      return cluster.machines(Role.COORDINATOR);
    }

    long check() {
      run("CREATE DATABASE south WITH (undrop_window = 'none')");
      run(
          "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, turbine TEXT, n BIGINT, x FLOAT8, PRIMARY KEY (farm, turbine, time)) WITH (regions = 2)");
      if (hasView) {
        run(
            "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('minute', time) AS time, turbine, sum(n) AS n FROM t GROUP BY 1, 2");
      }
      write(3000);
      compare(DATABASE);
      for (int i = 0; i < STEPS; i++) {
        step();
        stage.world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 300 : 6000)));
        if (random.nextInt(3) == 0) {
          write(random.nextInt(1, 5));
          done.add("kill");
          stage.killForAWhile(stage.owner(anyRegion()), Duration.ofSeconds(1));
          compare(DATABASE);
          stage.settle();
        }
      }
      compare(DATABASE);
      return stage.cluster.takeovers();
    }

    private void step() {
      long n = random.nextLong(1, 50);
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> flush(random.nextInt(3) == 0);
        case 3 -> {
          run("DELETE FROM t WHERE n = " + n);
          rows.values().removeIf(each -> each == n);
        }
        case 4 -> {
          run("UPDATE t SET n = n + 50, x = x + 50 WHERE n = " + n);
          rows.replaceAll((_, each) -> each == n ? each + 50 : each);
        }
        case 5 -> {
          Key key = anyKey();
          run(
              "ALTER TABLE t ADD unused%d TEXT; INSERT INTO t (time, farm, turbine, n, x) VALUES ('%s', '%d', '%d', %d, %s)"
                  .formatted(
                      names++,
                      instantOf(key.time),
                      key.series % FARMS,
                      key.series,
                      n,
                      xOf(key, n)));
          rows.put(key, n);
        }
        case 6 -> expireOldRows();
        case 7 -> operate(new Operation.SplitRegion(anyRegion().id()));
        case 8 -> operate(new Operation.MoveRegion(anyRegion().id(), null));
        case 9 -> backUp();
        case 10 -> upgrade();
        default -> write(random.nextInt(1, 40));
      }
    }

    private void flush(boolean compacts) {
      done.add(compacts ? "compact" : "flush");
      Router router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
      TableSchema table = table();
      var routes = router.mirror().table(table.id()).routes();
      stage.await(router.flush(table, routes, compacts, Stage.LIMIT).handle((_, _) -> true));
    }

    /** The rows of the first quarter of an hour go, and their times are then used again. */
    private void expireOldRows() {
      if (!hasView) {
        run("ALTER TABLE t SET (ttl = '40 minutes')");
        rows.keySet().removeIf(key -> key.time < start - 40 * MINUTE);
        hasOldRows = false;
        flush(true);
        run("ALTER TABLE t SET (ttl = 'none')");
        Key key = new Key(0, (start / SECOND - 3000) * SECOND);
        done.add("write " + key);
        if (send(Map.of(key, 1L)).succeeded()) {
          rows.put(key, 1L);
        }
      }
    }

    private void operate(Operation operation) {
      done.add(operation.toString());
      stage.run(operation);
    }

    private void backUp() {
      String copy = "copy" + names++;
      done.add(copy);
      String place = backup.resolve(copy).toString();
      assertThat(stage.run(new Operation.Backup(DATABASE, place)).failure()).isNull();
      assertThat(stage.run(new Operation.Restore(copy, place, null)).failure()).isNull();
      compare(copy);
      run("DROP DATABASE " + copy);
    }

    private void upgrade() {
      if (!isUpgraded) {
        isUpgraded = true;
        done.add("upgrade");
        for (Machine coordinator : coordinatorsOf(stage.cluster)) {
          stage.cluster.restartAs(coordinator, VersionRange.OF_THIS_BUILD);
          stage.world.runFor(Duration.ofSeconds(3));
        }
        stage.await(stage.ask(new AdminRequest.RaiseVersion(VersionRange.OF_THIS_BUILD.newest())));
      }
    }

    /** Rows lie on whole seconds, so some are new, and others replace earlier ones. */
    private void write(int count) {
      done.add("write " + count);
      Map<Key, Long> batch = new HashMap<>();
      for (int i = 0; i < count; i++) {
        batch.put(anyKey(), random.nextLong(1, 50));
      }
      assertThat(send(batch).error()).as("%s", done).isEmpty();
      rows.putAll(batch);
    }

    private Answer send(Map<Key, Long> batch) {
      StringBuilder lines = new StringBuilder();
      batch.forEach((key, n) ->
          lines.append(
              "t,farm=%d,turbine=%d n=%di,x=%s %d\n"
                  .formatted(key.series % FARMS, key.series, n, xOf(key, n), key.time)));
      return client.untilDecided(() -> client.write(DATABASE, lines.toString()));
    }

    /** Is noisy enough for its chunks to get summaries, and has exact sums. */
    private static double xOf(Key key, long n) {
      return n + new SplittableRandom(key.time).nextInt(1 << 20) / 0x1p20;
    }

    /** No row lies near the edge of the short TTL, which moves as the run goes on. */
    private Key anyKey() {
      int age =
          hasOldRows && random.nextInt(3) == 0 ? random.nextInt(2700, 3300) : random.nextInt(900);
      return new Key(random.nextInt(TURBINES), (start / SECOND - age) * SECOND);
    }

    private void compare(String database) {
      String hour = " WHERE time >= '" + instantOf(start - 58 * MINUTE) + "'";
      compare(database, "SELECT turbine, time, n FROM t", TURBINES, 1);
      String sums = "SELECT %s, date_bin('1 minute', time), sum(n)::bigint FROM t%s GROUP BY 1, 2";
      compare(database, sums.formatted("turbine", hour), TURBINES, MINUTE);
      compare(database, sums.formatted("farm", hour), FARMS, MINUTE);
      if (hasView) {
        compare(database, "SELECT turbine, time, n::bigint FROM v", TURBINES, MINUTE);
      }
      compareTotals(database, "true", _ -> true);
      compareTotals(database, "x >= 20 AND n <> 30", n -> n >= 20 && n != 30);
    }

    /** Without a filter, it adds up whole chunks wherever totals by minute do not serve. */
    private void compareTotals(String database, String filter, LongPredicate passes) {
      DoubleSummaryStatistics all =
          rows.entrySet().stream()
              .filter(row -> passes.test(row.getValue()))
              .collect(summarizingDouble(row -> xOf(row.getKey(), row.getValue())));
      String query = "SELECT count(x), sum(x), min(x), max(x) FROM t WHERE " + filter;
      assertThat(client.decide(database, query).rows().rows())
          .as("%s after %s", query, done)
          .containsExactly(List.of(all.getCount(), all.getSum(), all.getMin(), all.getMax()));
    }

    private void compare(String database, String query, int tags, long width) {
      Map<Key, Long> sums = new HashMap<>();
      rows.forEach((key, n) ->
          sums.merge(new Key(key.series % tags, key.time / width * width), n, Long::sum));
      Answer answer = client.decide(database, query);
      assertThat(answer.error()).as("%s after %s", query, done).isEmpty();
      Map<Key, Long> found =
          answer.rows().rows().stream()
              .collect(
                  toMap(
                      row -> new Key(Long.parseLong((String) row.get(0)), (Long) row.get(1)),
                      row -> (Long) row.get(2)));
      Predicate<Map.Entry<Key, Long>> isRight =
          each -> each.getValue().equals(sums.get(each.getKey()));
      assertThat(found.entrySet().stream().filter(isRight.negate()).limit(5))
          .as("%s after %s", query, done)
          .isEmpty();
      assertThat(found.size()).as("%s after %s", query, done).isEqualTo(sums.size());
    }

    private TableSchema table() {
      var catalog = stage.state().catalog();
      return catalog.findTable(catalog.database(DATABASE).id(), "t").schema();
    }

    private Region anyRegion() {
      List<Region> regions = stage.state().regions().ofTable(table().id());
      return regions.get(random.nextInt(regions.size()));
    }

    private static Instant instantOf(long nanos) {
      return Instant.EPOCH.plusNanos(nanos);
    }

    private void run(String statement) {
      done.add(statement);
      assertThat(client.decide(DATABASE, statement).error()).as("%s", done).isEmpty();
    }
  }
}
