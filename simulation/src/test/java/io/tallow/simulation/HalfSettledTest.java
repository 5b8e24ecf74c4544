package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that changes rows does not read another one half done. */
final class HalfSettledTest extends SqlStage {
  private static final String MOVE = "UPDATE assets SET id = id + 1000";
  private static final String FLAG = "UPDATE assets SET n = 1";

  private boolean withholdsSnapshots;

  @BeforeEach
  void load() {
    run(
        "CREATE TABLE assets (id INT PRIMARY KEY, name TEXT, n INT) WITH (regions = 6)",
        "INSERT INTO assets SELECT i, 't' || i, 0 FROM generate_series(1, 200) i",
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, PRIMARY KEY (turbine, time))",
        "INSERT INTO fleet SELECT to_timestamp(0), name FROM assets");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM fleet WHERE turbine NOT IN (SELECT name FROM assets) RETURNING turbine | 0
          UPDATE assets SET n = 1 RETURNING name | 200
          UPDATE assets SET n = 1 FROM fleet WHERE turbine = name RETURNING name | 200
          """)
  void aRowOnItsWayToAnotherKeyIsFound(String statement, int rows) {
    var held = settleHalf(MOVE);
    assertThat(count("assets WHERE id < 1000")).isBetween(1L, 199L);
    assertThat(rowsOnceReleased(held, statement)).hasSize(rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoLookupsSeeAllOfACorrection(boolean hasSnapshots) {
    withholdsSnapshots = !hasSnapshots;
    var held = settleHalf(FLAG);
    var ids = rows("SELECT min(id) FROM assets GROUP BY n ORDER BY n");
    String differ =
        "(SELECT n FROM assets WHERE id = %s) <> (SELECT n FROM assets WHERE id = %s)"
            .formatted(ids.get(0).getFirst(), ids.get(1).getFirst());
    assertThat(rowsOnceReleased(held, "DELETE FROM fleet WHERE " + differ + " RETURNING turbine"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM fleet WHERE turbine IN (SELECT name FROM assets WHERE n = 1) RETURNING turbine",
        "DELETE FROM assets WHERE n = 1 RETURNING id"
      })
  void newOwnersKnowWhatTheirRegionsHaveSettled(String statement) {
    var held = settleHalf(FLAG);
    var orders = hold(RegionRequest.SettleCorrection.class::isInstance);
    var _ = held.thenRun(() -> orders.complete(null));
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(count("assets WHERE n = 1")).isBetween(1L, 199L);
    assertThat(rowsOnceReleased(held, statement)).hasSize(200);
  }

  @Test
  void allPagesShowTheSameCorrections() {
    run(
        "CREATE TABLE big (time TIMESTAMPTZ, id INT, n INT, PRIMARY KEY (id, time)) WITH (regions = 48)",
        "INSERT INTO big SELECT now(), i, least(i % 100, 1) FROM generate_series(1, 30000) i");
    interrupt(
        "DELETE FROM big WHERE n = 1 RETURNING n",
        scan -> scan.plan().resume() != null,
        "UPDATE big SET n = 1 WHERE n = 0");
    assertThat(count("big")).isIn(0L, 300L);
  }

  @Test
  void twoLookupsWithoutASnapshotShowTheSameCorrections() {
    withholdsSnapshots = true;
    run(tableWithTtl("none"), days(1, 1));
    interrupt(
        "DELETE FROM fleet WHERE (SELECT n FROM t) <> (SELECT max(n) FROM t)",
        scan -> scan.plan().output() instanceof ScanPlan.Groups,
        "UPDATE t SET n = 2 WHERE k = 'a'");
    assertThat(count("fleet")).isEqualTo(200);
  }

  @Test
  void aRowIsNotReadWithAWriteButWithoutTheCorrectionBeforeIt() {
    run(
        "ALTER TABLE fleet ADD reserve INT, ADD power INT, ADD total INT",
        "UPDATE fleet SET reserve = 0, power = 0");
    stage.hold("commit", true);
    var _ = client.sql(DATABASE, "UPDATE fleet SET reserve = 100 WHERE power = 0");
    stage.until("it is staged", () -> stage.isAt("correct_rows", "commit"));
    run("INSERT INTO fleet (time, turbine, power) VALUES (to_timestamp(0), 't1', 800)");
    var sum =
        client.sql(
            DATABASE,
            "UPDATE fleet SET total = reserve + power WHERE turbine IN (SELECT name FROM assets)");
    stage.world.runFor(Duration.ofMillis(300));
    stage.hold("commit", false);
    assertThat(stage.await(sum).error()).isEmpty();
    assertThat(rows("SELECT reserve, total FROM fleet WHERE power = 800"))
        .hasToString("[[100, 900]]");
  }

  private void interrupt(String statement, Predicate<StorageRequest.Scan> at, String correction) {
    boolean[] isThere = {false};
    var held =
        hold(request -> {
          boolean isHeld =
              !isThere[0] && request instanceof StorageRequest.Scan scan && at.test(scan);
          isThere[0] |= isHeld;
          return isHeld;
        });
    var answer = client.sql(DATABASE, statement);
    stage.until("it has read a part", () -> isThere[0]);
    run(correction);
    held.complete(null);
    assertThat(stage.await(answer).error()).isEmpty();
  }

  private CompletableFuture<?> hold(Predicate<Object> isHeld) {
    return stage.cluster.holdStorageRequests(request ->
        (request instanceof RegionRequest.ReportLoad order && order.snapshot() != null)
            ? withholdsSnapshots
            : isHeld.test(request));
  }

  /** Completing the result lets the other regions settle. */
  private CompletableFuture<?> settleHalf(String correction) {
    stage.hold("publish", true);
    var _ = client.sql(DATABASE, correction);
    stage.until("it has committed", () -> stage.isAt("correct_rows", "publish"));
    var _ = hold(_ -> false);
    var held =
        stage.cluster.holdStorageCalls((_, request) ->
            request instanceof CoordinatorRequest.CommitManifest commit
                && commit.regionId() % 2 == 0);
    stage.hold("publish", false);
    stage.world.runFor(Duration.ofMillis(200));
    return held;
  }

  private List<List<Object>> rowsOnceReleased(CompletableFuture<?> held, String statement) {
    var answer = client.sql(DATABASE, statement);
    stage.world.runFor(Duration.ofMillis(2500));
    held.complete(null);
    assertThat(stage.await(answer).error()).isEmpty();
    return answer.join().rows().rows();
  }
}
