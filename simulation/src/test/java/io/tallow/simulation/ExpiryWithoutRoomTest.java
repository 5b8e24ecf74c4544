package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program has taken every free byte of the disks, and a TTL is shortened to make room. */
final class ExpiryWithoutRoomTest extends SqlStage {
  private List<String> history;

  @BeforeEach
  void storeHistory() {
    run("ALTER DATABASE south SET (undrop_window = 'none')", tableWithTtl("1 year"), days(51, 100));
    awaitUpkeep();
    List<String> folders =
        rows("SELECT region_id FROM system.regions WHERE database = 'south'").stream()
            .map(row -> "objects/" + row.getFirst() + "/")
            .toList();
    history =
        objects().stream().filter(path -> folders.stream().anyMatch(path::startsWith)).toList();
    assertThat(history).isNotEmpty();
  }

  @Test
  void theRowsAreDeleted() {
    leaveDisksNoRoom();

    assertThatAShorterTtlDeletesObjects();
  }

  @Test
  void aViewThatIsBehindGoesBeforeOneWithOnlyNewBuckets() {
    run(viewWithTtl("none"), days(1, 3));
    awaitUpkeep();
    run("UPDATE t SET n = 0 WHERE time > now() - INTERVAL '9 days'");
    leaveDisksNoRoom();
    run(
        "CREATE MATERIALIZED VIEW w AS SELECT date_trunc('day', time) AS time, count(*) FROM t GROUP BY 1");

    assertThatAShorterTtlDeletesObjects();
    assertThat(count("w")).isEqualTo(53);
  }

  @Test
  void aViewKeepsItsBuckets() {
    run(viewWithTtl("none"));
    awaitUpkeep();
    leaveDisksNoRoom();

    assertThatAShorterTtlDeletesObjects();
    assertThat(count("v")).isEqualTo(50);
  }

  @Test
  void aViewThatHasYetToStoreItsBucketsIsNotInTheWay() {
    leaveDisksNoRoom();
    run(viewWithTtl("none"));

    assertThatAShorterTtlDeletesObjects();
    awaitUpkeep();
    assertThat(count("v")).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsPartlyExpiredIsWrittenAgain(boolean hasView) {
    if (hasView) {
      run(viewWithTtl("none"));
    }
    leaveDisksNoRoom();

    run("ALTER TABLE t SET (ttl = '60 days')");
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(objects()).doesNotContainAnyElementsOf(history);
    assertThat(count("t")).isEqualTo(10);
    assertThat(count(hasView ? "v" : "t")).isEqualTo(hasView ? 50 : 10);
  }

  @Test
  void aLateRowIsFlushedSoThatItsBucketCanBeSealed() {
    run(viewWithTtl("none"));
    awaitUpkeep();
    run(days(101, 101));
    leaveDisksNoRoom();

    assertThatAShorterTtlDeletesObjects();
    assertThat(count("v")).isEqualTo(51);
  }

  @Test
  void aViewsOwnExpiredBucketsAreDeleted() {
    run(viewWithTtl("none"), "ALTER TABLE t SET (ttl = '30 days')");
    awaitUpkeep();
    leaveDisksNoRoom();
    assertThat(rows("SELECT count(*) FROM system.rollups WHERE bytes > 0")).hasToString("[[1]]");

    run("ALTER MATERIALIZED VIEW v SET (ttl = '40 days')");
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(rows("SELECT bytes FROM system.rollups")).hasToString("[[0]]");
  }

  private void leaveDisksNoRoom() {
    long ample = 1L << 30;
    for (var disk : stage.cluster.machines(Role.DISK)) {
      disk.volume().setCapacity(ample);
      disk.volume().setCapacity(ample - disk.volume().freeBytes());
    }
    awaitUpkeep();
  }

  private void assertThatAShorterTtlDeletesObjects() {
    run("ALTER TABLE t SET (ttl = '30 days')");
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(objects()).doesNotContainAnyElementsOf(history);
  }

  private List<String> objects() {
    return stage.cluster.machines(Role.DISK).stream()
        .flatMap(disk -> disk.volume().paths().stream())
        .filter(path -> path.startsWith("objects"))
        .toList();
  }
}
