package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistyped TTL or a clock that leaps hides rows, and for the undrop window destroys none. */
final class MistakenExpiryTest {
  private static final String DATABASE = "south";
  private static final Duration WINDOW = Duration.ofMinutes(2);
  private static final Duration UNTIL_COMPACTED = Duration.ofMinutes(1);

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @BeforeEach
  void writeARowADay() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (undrop_window = '2 minutes', regions = 1)");
    run(
        "CREATE TABLE t (time TIMESTAMP, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (ttl = '1 year')");
    run("INSERT INTO t SELECT now() - g * INTERVAL '1 day', 'a', g FROM generate_series(0, 299) g");
  }

  @Test
  void takingTheTtlBackBringsTheRowsBack() {
    run("ALTER TABLE t SET (ttl = '20 days')");
    run("ALTER TABLE t ADD COLUMN m BIGINT");
    run("ALTER TABLE t SET (ttl = '10 days')");
    assertThat(count()).isEqualTo(10);
    stage.world.runFor(UNTIL_COMPACTED);

    run("ALTER TABLE t SET (ttl = '100 days')");
    assertThat(count()).isEqualTo(100);
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count()).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "DROP TABLE t"})
  void hiddenRowsOutliveAnUndrop(String statement) {
    run("ALTER TABLE t SET (ttl = '10 days')");
    run(statement);
    run("UNDROP TABLE t");
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count()).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterTheWindowTheyAreGone(boolean isCutShort) {
    run("ALTER TABLE t SET (ttl = '10 days')");
    if (isCutShort) {
      run("ALTER DATABASE south SET (undrop_window = 'none')");
    } else {
      stage.world.runFor(WINDOW.plusSeconds(1));
    }
    run("ALTER DATABASE south SET (undrop_window = '1 day')");
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "DROP TABLE t"})
  void aLongerWindowDoesNotReopenTheTtlOfADroppedTable(String statement) {
    run("ALTER TABLE t SET (ttl = '10 days')");
    stage.world.runFor(WINDOW.plusSeconds(1));
    run(statement);
    run("ALTER DATABASE south SET (undrop_window = '1 day')");
    run("UNDROP TABLE t");
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mendingTheClocksBringsTheRowsBack(boolean startsAhead) {
    if (startsAhead) {
      stage
          .cluster
          .machines(Role.STORAGE)
          .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
    }
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ofDays(400)));
    stage.world.runFor(UNTIL_COMPACTED);
    assertThat(count()).isZero();

    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ZERO));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(count()).isEqualTo(300);
  }

  private long count() {
    return (Long) run("SELECT count(*) FROM t").rows().rows().getFirst().getFirst();
  }

  private TextClient.Answer run(String statement) {
    TextClient.Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).isEmpty();
    return answer;
  }
}
