package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.Result;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of old rows when a TTL is raised, and when a backup outlives it. */
final class ExpiredRowsTest {
  private static final String DATABASE = "south";
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final long start = Math.floorDiv(stage.world.wallNanos(), MINUTE) * MINUTE;
  @TempDir Path folder;

  /** Each of four farms gets a row a second for ten minutes, some 20 to 30 minutes ago. */
  @BeforeEach
  void writeRowsWithATtl() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (ttl = '1 hour', regions = 2)");
    String lines =
        IntStream.range(0, 2400)
            .mapToObj(i ->
                "t,farm=f%d n=1i %d".formatted(i % 4, start - 30 * MINUTE + i / 4 * MINUTE / 60))
            .collect(Collectors.joining("\n"));
    assertThat(write(lines).error()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillIsTakenOnceTheTtlIsLiftedAndExpiredRowsStayGone(boolean flushed) {
    if (flushed) {
      stage.world.runFor(Duration.ofSeconds(20));
    }
    assertThat(count(DATABASE)).isEqualTo(2400);
    moveClocksTo(35);
    run("ALTER TABLE t SET (ttl = 'none')");
    long left = count(DATABASE);
    assertThat(left).isBetween(1100L, 1200L);

    assertThat(write("t,farm=f0 n=1i " + (start - 29 * MINUTE + 1)).error()).isEmpty();
    run("INSERT INTO t (time, farm, n) VALUES ('1999-01-01', 'f1', 1)");

    assertThat(count(DATABASE)).isEqualTo(left + 2);
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
    stage.settle();
    assertThat(count(DATABASE)).isEqualTo(left + 2);
  }

  @Test
  void aLongerTtlTakesRowsUpToItsOwnLength() {
    run("ALTER TABLE t SET (ttl = '3 hours')");

    Answer answer =
        write("t n=1i %d\nt n=1i %d".formatted(start - 120 * MINUTE, start - 240 * MINUTE));

    assertThat(answer.error()).startsWith("1 refused").contains("line 2", "TTL");
    assertThat(count(DATABASE)).isEqualTo(2401);
  }

  @Test
  void anInsertWithAnExpiredRowStoresNothing() {
    Answer answer =
        client.decide(
            DATABASE, "INSERT INTO t (time, n) VALUES (now(), 1), (now() - INTERVAL '2 hours', 1)");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.error()).contains("row 2", "TTL");
    assertThat(count(DATABASE)).isEqualTo(2400);
  }

  @Test
  void aRestoreBringsBackEveryRowOrSaysHowTo() {
    backUp();
    assertThat(restore("fresh", null).failure()).isNull();
    assertThat(count("fresh")).isEqualTo(2400);

    moveClocksTo(35);
    assertThat(restore("late", null).failure().message()).contains("table \"t\"", "--ttl none");
    assertThat(stage.state().catalog().findDatabase("late")).isNull();

    assertThat(restore("recent", Ttl.KEEP).failure()).isNull();
    assertThat(count("recent")).isBetween(1100L, 1200L);
    assertThat(restore("whole", Ttl.NONE).failure()).isNull();
    stage.world.runFor(Duration.ofMinutes(1));
    assertThat(count("whole")).isEqualTo(2400);
  }

  @Test
  void rowsThatExpiredBeforeABackupAreNotRestored() {
    stage.world.runFor(Duration.ofSeconds(20));
    moveClocksTo(35);
    long before = count(DATABASE);
    backUp();
    long after = count(DATABASE);
    moveClocksTo(600);

    assertThat(restore("whole", Ttl.NONE).failure()).isNull();
    assertThat(count("whole")).isBetween(after, before).isPositive();
  }

  @Test
  void rowsThatExpiredBeforeABackupDoNotStopItsRestore() {
    run("DROP TABLE t");
    run(
        "CREATE TABLE sparse (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time)) WITH (ttl = '1 hour')");
    for (int age : new int[] {58, 50}) {
      assertThat(write("sparse,farm=a n=1i " + (start - age * MINUTE)).error()).isEmpty();
    }

    moveClocksTo(4);
    backUp();
    moveClocksTo(6);

    assertThat(restore("copy", null).failure()).isNull();

    moveClocksTo(12);
    assertThat(restore("late", null).failure().message())
        .contains("table \"sparse\"", "--ttl none");
  }

  @Test
  void aLeaderWhoseClockIsAheadRefusesNoRestore() {
    backUp();
    stage.leader().shiftWallClock(Duration.ofDays(365));

    assertThat(restore("copy", null).failure()).isNull();
    assertThat(count("copy")).isEqualTo(2400);
  }

  private void backUp() {
    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();
  }

  private Result restore(String name, Ttl ttl) {
    return stage.run(new Operation.Restore(name, folder.toString(), ttl));
  }

  private void moveClocksTo(int minutesAfterStart) {
    Duration shift = Duration.ofNanos(start + minutesAfterStart * MINUTE - stage.world.wallNanos());
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(shift));
    stage.world.runFor(Duration.ofSeconds(3));
  }

  /** Asked as minutes, so that the regions' summaries take part. */
  private long count(String database) {
    String minutes =
        "SELECT date_bin(INTERVAL '1 minute', time), count(n) FROM t WHERE time >= '%s' GROUP BY 1"
            .formatted(Instant.EPOCH.plusNanos(start - 60 * MINUTE));
    String earlier =
        "SELECT 1, count(n) FROM t WHERE time < '%s'"
            .formatted(Instant.EPOCH.plusNanos(start - 60 * MINUTE));
    return Stream.of(minutes, earlier)
        .map(query -> client.decide(database, query))
        .peek(answer -> assertThat(answer.error()).isEmpty())
        .flatMap(answer -> answer.rows().rows().stream())
        .mapToLong(row -> (Long) row.get(1))
        .sum();
  }

  private Answer write(String lines) {
    return client.untilDecided(() -> client.write(DATABASE, lines));
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).isEmpty();
  }
}
