package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollup counts every acknowledged row once, also after the rows have expired (S22). */
final class RollupsUnderFaultsTest {
  private static final String DATABASE = "south";
  private static final int FARMS = 8;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long BUCKET = 10 * SECOND;
  private static final Duration DOWN_TIME = Duration.ofSeconds(3);

  private record Key(String farm, long time) {}

  /** Every row that was written and not deleted, whether it has expired or not. */
  private final Map<Key, Long> rows = new HashMap<>();

  private Stage stage;
  private TextClient client;
  private Random random;

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itStaysExactThroughCorrectionsFailoversAndSplits(int seed) {
    begin(seed);
    for (int round = 0; round < 12; round++) {
      strikeSoon();
      write();
      correct();
      assertExact(DATABASE, "totals");
      stage.world.runFor(DOWN_TIME.multipliedBy(3));
      stage.settle();
      assertExact(DATABASE, "totals");
    }
    expireAll();
    assertExact(DATABASE, "totals");
  }

  @Test
  void itsBucketsComeBackWithUndropAndFromABackup() {
    begin(10);
    expireAll();
    run("TRUNCATE t");
    assertThat(run("SELECT * FROM totals").rows().rows()).isEmpty();
    stage.world.runFor(DOWN_TIME);
    run("UNDROP TABLE t");
    assertExact(DATABASE, "totals");
    run("DROP TABLE t CASCADE");
    stage.world.runFor(DOWN_TIME);
    run("UNDROP TABLE t");
    assertExact(DATABASE, "totals");
    run("DELETE FROM t");
    run("UNDROP TABLE t AS old");
    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    stage.world.runFor(DOWN_TIME.multipliedBy(3));
    assertExact(DATABASE, "old_totals");
    assertExact("copy", "old_totals");
  }

  @Test
  void aSealedBucketTakesNoRowEvenOnceTheTtlIsLifted() {
    begin(11);
    long old = stage.world.wallNanos();
    expireAll();
    run("ALTER TABLE t SET (ttl = 'none')");
    assertThat(client.untilDecided(() -> client.write(DATABASE, "t,farm=f0 n=1i " + old)).error())
        .contains("totals");
    assertExact(DATABASE, "totals");
  }

  @Test
  void aGatewayWithASlowClockCannotWriteToASealedBucket() {
    begin(12);
    long old = stage.world.wallNanos();
    expireAll();
    stage
        .cluster
        .machines(Role.GATEWAY)
        .forEach(node -> node.shiftWallClock(Duration.ofSeconds(-100)));
    stage.world.runFor(DOWN_TIME);
    assertThat(stage.await(client.write(DATABASE, "t,farm=f0 n=1i " + old)).status())
        .isEqualTo(400);
    assertExact(DATABASE, "totals");
  }

  @ParameterizedTest
  @ValueSource(ints = {45, 100})
  void anyConditionOnTagsAndTimeRemovesExpiredBucketsOrIsRefused(int seconds) {
    begin(14);
    long edge = (stage.world.wallNanos() / BUCKET - 1) * BUCKET;
    String start = "'" + Instant.EPOCH.plusNanos(edge) + "'";
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(seconds));

    run("DELETE FROM t WHERE farm = 'f0' AND date_bin('10 seconds', time) = " + start);
    run(
        "DELETE FROM t WHERE (farm = 'f1' AND time < %1$s) OR (farm = 'f2' AND time >= %1$s)"
            .formatted(start));

    rows.keySet().removeIf(key -> key.farm.equals("f0") && key.time / BUCKET * BUCKET == edge);
    rows.keySet().removeIf(key -> key.farm.equals(key.time < edge ? "f1" : "f2"));
    assertExact(DATABASE, "totals");
    run("DELETE FROM t WHERE farm = 'f3' RETURNING n");
    run("ALTER TABLE t ADD m BIGINT; DELETE FROM t WHERE farm = 'f4'");
    rows.keySet().removeIf(key -> key.farm.equals("f3") || key.farm.equals("f4"));
    assertThat(client.decide(DATABASE, "DELETE FROM t WHERE time::text < farm").error())
        .contains("totals");
    assertExact(DATABASE, "totals");
  }

  @Test
  void aShortenedTtlOfTheViewCanBeTakenBack() {
    begin(13);
    expireAll();
    run("ALTER MATERIALIZED VIEW totals SET (ttl = '1 second')");
    assertThat(run("SELECT * FROM totals").rows().rows()).isEmpty();
    stage.world.runFor(DOWN_TIME.multipliedBy(3));
    run("ALTER MATERIALIZED VIEW totals SET (ttl = '1 day')");
    assertExact(DATABASE, "totals");
  }

  private void begin(int seed) {
    random = new Random(seed * 7919L);
    stage = new Stage(seed);
    stage.slowLoad(Duration.ofSeconds(2));
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south WITH (undrop_window = '20 seconds')");
    run(
        "CREATE TABLE t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 3, ttl = '40 seconds')");
    write();
    run(
        "CREATE MATERIALIZED VIEW totals AS SELECT date_bin('10 seconds', time) AS time, farm, sum(n) AS n FROM t GROUP BY 1, 2");
  }

  /** Writes new rows, late ones and repeated ones. */
  private void write() {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 60; i++) {
      Key key =
          new Key(
              "f" + random.nextInt(FARMS),
              (stage.world.wallNanos() / SECOND - random.nextInt(25)) * SECOND);
      rows.put(key, random.nextLong(1, 100));
      lines.append("t,farm=%s n=%di %d\n".formatted(key.farm, rows.get(key), key.time));
    }
    assertThat(client.untilDecided(() -> client.write(DATABASE, lines.toString())).error())
        .isEmpty();
  }

  private void correct() {
    long recent = stage.world.wallNanos() - 25 * SECOND;
    String farm = "f" + random.nextInt(FARMS);
    if (random.nextInt(3) == 0) {
      run("DELETE FROM t WHERE farm " + (random.nextBoolean() ? "=" : "ILIKE") + " '" + farm + "'");
      rows.keySet().removeIf(key -> key.farm.equals(farm));
    } else if (random.nextBoolean()) {
      run(
          "UPDATE t SET n = n + 1 WHERE n > 50 AND time >= '"
              + Instant.EPOCH.plusNanos(recent)
              + "'");
      rows.replaceAll((key, n) -> n > 50 && key.time >= recent ? n + 1 : n);
    }
  }

  private void strikeSoon() {
    List<Region> regions = stage.state().regionsOf(stage.state().catalog().database(DATABASE).id());
    Region region = regions.get(random.nextInt(regions.size()));
    Machine node = random.nextInt(4) == 0 ? stage.leader() : stage.owner(region);
    Runnable fault =
        random.nextInt(4) == 0
            ? () -> stage.start(new Operation.SplitRegion(region.id()))
            : () -> stage.killForAWhile(node, DOWN_TIME);
    stage.world.schedule(
        Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 4000)), fault);
  }

  private void expireAll() {
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(100));
    assertThat(run("SELECT * FROM t").rows().rows()).isEmpty();
  }

  private void assertExact(String database, String view) {
    Map<Key, Long> sums = new HashMap<>();
    rows.forEach(
        (key, n) -> sums.merge(new Key(key.farm, key.time / BUCKET * BUCKET), n, Long::sum));
    Answer answer = client.decide(database, "SELECT farm, time, n::bigint FROM " + view);
    assertThat(answer.error()).isEmpty();
    assertThat(
            answer.rows().rows().stream()
                .collect(
                    Collectors.toMap(
                        row -> new Key((String) row.get(0), (Long) row.get(1)),
                        row -> (Long) row.get(2))))
        .isEqualTo(sums);
  }

  private Answer run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer;
  }
}
