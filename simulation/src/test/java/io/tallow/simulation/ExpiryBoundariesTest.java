package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements agree on which rows and buckets have expired, also if one clock is wrong. */
final class ExpiryBoundariesTest extends SqlStage {
  private static final String NO_WINDOW = "ALTER DATABASE south SET (undrop_window = 'none')";
  private static final String SHORTEN = "ALTER TABLE t SET (ttl = '30 days')";
  private static final String RESTORE = "ALTER TABLE t SET (ttl = '1 year')";

  @Test
  @ExpectedToFail("nothing lifts a rollup's own limit of expired buckets")
  void aViewCountsHistoryThatComesAfterItsTtlWasRaised() {
    run(tableWithTtl("none"), viewWithTtl("30 days"));
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')", days(1, 100));
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void aLongerWindowBringsNoExpiredBucketBack() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("1 year"), SHORTEN);
    run("ALTER DATABASE south SET (undrop_window = '10 seconds')");
    run("ALTER MATERIALIZED VIEW v SET (ttl = '50 days')");
    stage.world.runFor(Duration.ofSeconds(11));
    run("ALTER DATABASE south SET (undrop_window = '1 day')");
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')");
    assertThat(count("v")).isEqualTo(50);
  }

  @Test
  @ExpectedToFail("corrections read only the visible rows")
  void aDeleteReachesTheRowsThatAShorterTtlHides() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN, "DELETE FROM t WHERE k = 'a'", RESTORE);
    assertThat(count("t")).isZero();
  }

  @Test
  void aDeleteOnASlowOwnerRemovesAllSealedBuckets() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    setBack(Role.STORAGE, Duration.ofDays(10));
    run("DELETE FROM t WHERE k = 'a'");
    assertThat(count("v")).isZero();
  }

  @Test
  @ExpectedToFail("the manifest does not record how far expiry has got")
  void aSlowOwnerShowsNoDeletedRow() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN, NO_WINDOW, "DELETE FROM t WHERE k = 'a'");
    setBack(Role.STORAGE, Duration.ofDays(10));
    assertThat(count("t")).isZero();
  }

  @Test
  @ExpectedToFail("the owner answers only that it is busy")
  void aSlowGatewayRefusesARowOfASealedTimeForGood() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    setBack(Role.GATEWAY, Duration.ofDays(10));
    assertThat(errorOf(days(25, 25))).contains("stored nothing");
  }

  @Test
  void aFastLeaderKeepsTheRecordOfChanges() {
    run(tableWithTtl("none"));
    long before = count("system.changes");
    stage.leader().shiftWallClock(Duration.ofDays(40));
    run("ALTER TABLE t ADD COLUMN m BIGINT");
    stage.leader().shiftWallClock(Duration.ZERO);
    assertThat(count("system.changes")).isEqualTo(before + 1);
  }

  private void setBack(Role role, Duration lag) {
    stage.cluster.machines(role).forEach(machine -> machine.shiftWallClock(lag.negated()));
  }
}
