package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an accepted loss, nothing is deleted by a TTL that may not be the right one. */
final class LostTtlTest extends SqlStage {
  private static final String SHORT = "ALTER TABLE t SET (ttl = '1 hour')";
  private static final String FLUSH = "INSERT INTO t VALUES (now(), 'a', 0)";

  LostTtlTest() {
    super(new Stage(1, Duration.ofSeconds(5), SimulatedCluster::keepOneCoordinator));
  }

  /** The ten rows expire within a minute, unless the TTL is raised. */
  @BeforeEach
  void storeRows() {
    run(
        NO_WINDOW,
        "ALTER DATABASE south SET (ttl = '1 hour')",
        tableWithTtl("default"),
        "INSERT INTO t SELECT now() - INTERVAL '59 minutes', 'k' || g, g FROM generate_series(1, 10) g");
    stage.world.runFor(Duration.ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RESTORE,
        "ALTER TABLE t SET (ttl = 'none')",
        "ALTER DATABASE south SET (ttl = '1 year')"
      })
  void aRaiseThatAFlushShowsIsRepeated(String raise) throws IOException {
    lose(raise, FLUSH);

    assertThat(count("t WHERE n > 0")).isEqualTo(10);
  }

  @Test
  void anyOtherCanBeMadeAgainAtAnyTime() throws IOException {
    lose(RESTORE);
    run(FLUSH, "ALTER TABLE t ADD note TEXT", "DELETE FROM t WHERE n = 1");
    compact();
    assertThat(count("t WHERE n > 0")).isZero();

    run(RESTORE);

    assertThat(count("t WHERE n > 0")).isEqualTo(9);
  }

  @Test
  void aRaiseOfTheDatabasesTtlIsNoWordOnTheTables() throws IOException {
    lose(RESTORE);
    run("ALTER DATABASE south SET (ttl = '61 minutes')");
    compact();

    run(RESTORE);

    assertThat(count("t")).isEqualTo(10);
  }

  @Test
  void settingTheSameTtlLetsExpiryGoOn() throws IOException {
    lose(RESTORE);
    assertThat(storedBytes()).isPositive();

    run(SHORT);
    compact();

    assertThat(storedBytes()).isZero();
  }

  /** One region has deleted its rows, so the other's would be a range with holes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatHasExpiredForGoodStaysGone(boolean beforeTheOlderFolder) throws IOException {
    String flushOne = "INSERT INTO t VALUES (now(), 'k1', 0)";
    if (beforeTheOlderFolder) {
      awaitUpkeep();
      run(flushOne);
      stage.world.runFor(Duration.ofSeconds(15));
    }
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    if (!beforeTheOlderFolder) {
      awaitUpkeep();
      run(flushOne);
      stage.world.runFor(Duration.ofSeconds(15));
    }
    accept(loseLaterEntries);

    run(RESTORE);

    assertThat(count("t WHERE n > 0")).isZero();
  }

  @Test
  void soDoRowsThatADeletePassedOver() throws IOException {
    awaitUpkeep();
    run("DELETE FROM t WHERE n = 1");
    accept(stage.consensus.rollBackLater());

    run(RESTORE);

    assertThat(count("t WHERE n = 1")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewKeepsItsBucketsToo(boolean isFlushed) throws IOException {
    String raise = "ALTER MATERIALIZED VIEW v SET (ttl = '1 year')";
    run(
        "CREATE MATERIALIZED VIEW v WITH (ttl = '64 minutes') AS SELECT date_trunc('second', time) AS time, k, sum(n) AS n FROM t GROUP BY 1, 2");
    compact();
    assertThat(count("v")).isEqualTo(10);
    lose(raise, isFlushed ? FLUSH : "SELECT 1");
    run(SHORT);
    compact();
    assertThat(count("v WHERE n > 0")).isEqualTo(isFlushed ? 10 : 0);

    run(raise);

    assertThat(count("v WHERE n > 0")).isEqualTo(10);
  }

  private void lose(String... statements) throws IOException {
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    run(statements);
    awaitUpkeep();
    accept(loseLaterEntries);
  }

  private void accept(Runnable loseLaterEntries) throws IOException {
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(30));
  }

  /** An idle region of this table is looked at within four minutes. */
  private void compact() {
    stage.world.runFor(Duration.ofSeconds(270));
  }
}
