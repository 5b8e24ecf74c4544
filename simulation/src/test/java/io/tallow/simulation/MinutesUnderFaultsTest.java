package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An hour's totals stay exact as rows arrive, are corrected, and pass from owner to owner. */
final class MinutesUnderFaultsTest {
  private static final String DATABASE = "south";
  private static final int FARMS = 3;
  private static final int TURBINES = 6;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long BUCKET = 300 * SECOND;
  private static final Duration DOWN_TIME = Duration.ofSeconds(2);

  private record Key(int series, long time) {}

  private final Map<Key, Long> rows = new HashMap<>();
  private Stage stage;
  private TextClient client;
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyEqualTheRowsThroughFailoversAndSplits(int seed) {
    random = new Random(seed * 7919L);
    stage = new Stage(seed);
    stage.slowLoad(Duration.ofSeconds(2));
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south");
    run(
        "CREATE TABLE t (time TIMESTAMP, farm TEXT, turbine TEXT, n BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 2)");
    write(8000, 3600);
    for (int round = 0; round < 10; round++) {
      strikeSoon();
      for (int step = 0; step < 4; step++) {
        stage.world.runFor(Duration.ofSeconds(1));
        write(10, 5);
        write(3, 3600);
        assertExact("farm", FARMS);
        assertExact("turbine", TURBINES);
      }
      if (round % 3 == 2) {
        run("DELETE FROM t WHERE n = " + round);
        rows.values().removeAll(Set.of((long) round));
        assertExact("farm", FARMS);
      }
    }
  }

  /** Rows lie on whole seconds, so some are new, and others replace earlier ones. */
  private void write(int count, int mostSecondsAgo) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      Key key =
          new Key(
              random.nextInt(TURBINES),
              (stage.world.wallNanos() / SECOND - random.nextInt(mostSecondsAgo)) * SECOND);
      rows.put(key, random.nextLong(1, 10));
      lines.append(
          "t,farm=%d,turbine=%d n=%di %d\n"
              .formatted(key.series % FARMS, key.series, rows.get(key), key.time));
    }
    assertThat(client.untilDecided(() -> client.write(DATABASE, lines.toString())).error())
        .isEmpty();
  }

  private void assertExact(String tag, int values) {
    long from = stage.world.wallNanos() - 3000 * SECOND;
    Map<Key, Long> sums = new HashMap<>();
    rows.forEach((key, n) -> {
      if (key.time >= from) {
        sums.merge(new Key(key.series % values, key.time / BUCKET * BUCKET), n, Long::sum);
      }
    });
    Answer answer =
        run(
            "SELECT %s, date_bin('5 minutes', time), sum(n)::bigint FROM t WHERE time >= '%s' GROUP BY 1, 2"
                .formatted(tag, Instant.EPOCH.plusNanos(from)));
    assertThat(
            answer.rows().rows().stream()
                .collect(
                    Collectors.toMap(
                        row -> new Key(Integer.parseInt((String) row.get(0)), (Long) row.get(1)),
                        row -> (Long) row.get(2))))
        .isEqualTo(sums);
  }

  private void strikeSoon() {
    stage.settle();
    List<Region> regions = stage.state().regionsOf(stage.state().catalog().database(DATABASE).id());
    Region region = regions.get(random.nextInt(regions.size()));
    Machine owner = stage.owner(region);
    Runnable fault =
        random.nextInt(3) == 0
            ? () -> stage.start(new Operation.SplitRegion(region.id()))
            : () -> stage.killForAWhile(owner, DOWN_TIME);
    stage.world.schedule(Duration.ofMillis(random.nextInt(1500)), fault);
  }

  private Answer run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer;
  }
}
