package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An INSERT whose NULL clears a value does not appear after a query has missed it. */
final class FailedClearingTest extends SqlStage {
  private static final String CLEARING =
      "INSERT INTO t VALUES (to_timestamp(0), 'k', NULL, 2) ON CONFLICT (k, time) DO UPDATE SET a = EXCLUDED.a, b = EXCLUDED.b";

  @BeforeEach
  void makeTable() {
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, a BIGINT, b BIGINT, PRIMARY KEY (k, time))",
        "INSERT INTO t VALUES (to_timestamp(0), 'k', 1, NULL), (to_timestamp(9), 'k', 9, 9)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "publish"})
  void noHoldKeepsItsQueriesWaiting(String step) {
    stage.hold(step, true);
    var _ = client.sql(DATABASE, CLEARING);
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(stage.await(client.sql(DATABASE, "SELECT * FROM t")).status()).isEqualTo(200);
  }

  @Test
  void theNextOwnerDiscardsOneThatRolledBackThoughTheDatabaseIsBusy() {
    run("CREATE TABLE other (k TEXT PRIMARY KEY, n BIGINT)", "INSERT INTO other VALUES ('k', 1)");
    stage.hold("publish", true);
    var _ = client.sql(DATABASE, "UPDATE other SET n = 2");
    stage.until("the update is held", () -> stage.isAt("correct_rows", "publish"));
    var _ = client.sql(DATABASE, CLEARING);
    stage.until(
        "it is staged",
        () ->
            stage.ledger().unfinished().stream()
                .anyMatch(each -> each.step().name().equals("commit")));
    for (Role role : List.of(Role.GATEWAY, Role.STORAGE)) {
      stage
          .cluster
          .machines(role)
          .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(15)));
    }
    stage.world.runFor(Duration.ofSeconds(25));

    assertThat(stage.await(client.sql(DATABASE, "SELECT * FROM t")).status()).isEqualTo(200);
    assertThat(count("t WHERE a = 1")).isOne();
  }

  @Test
  void aQueryWaitsOnlyForTheInsertsThatItMetFirst() {
    run("CREATE TABLE wide (k BIGINT PRIMARY KEY, a BIGINT, b BIGINT) WITH (regions = 64)");
    for (int writer = 0; writer < 3; writer++) {
      keepClearing(1000 * writer, true);
    }
    stage.world.runFor(Duration.ofSeconds(1));

    for (int query = 0; query < 8; query++) {
      int before = stage.results("correct_rows").size();
      assertThat(stage.await(client.sql(DATABASE, "SELECT count(*) FROM wide")).error()).isEmpty();
      assertThat(stage.results("correct_rows").size() - before).isLessThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noQueryWaitsForAnInsertThatItsOwnerIsStillPreparing(boolean clientLeaves) {
    run(
        "CREATE TABLE wide (k BIGINT PRIMARY KEY, a BIGINT) WITH (regions = 8)",
        "INSERT INTO wide SELECT k, 1 FROM generate_series(1, 300) k");
    awaitUpkeep();
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "wide").id();
    // One region of each owner cannot store its stage.
    Map<Long, Long> slowByLease = new HashMap<>();
    stage
        .state()
        .regions()
        .ofTable(table)
        .forEach(each -> slowByLease.put(each.lease(), each.id()));
    var staging =
        stage.cluster.holdStorageCalls((_, call) ->
            call instanceof CoordinatorRequest.CommitManifest commit
                && slowByLease.containsValue(commit.regionId()));
    String rows =
        IntStream.rangeClosed(1, 300).mapToObj("(%d, NULL)"::formatted).collect(joining(", "));
    var insert =
        client.sql(
            DATABASE,
            "INSERT INTO wide VALUES " + rows + " ON CONFLICT (k) DO UPDATE SET a = EXCLUDED.a");
    stage.world.runFor(Duration.ofMillis(500));

    var query = client.sql(DATABASE, "SELECT count(a) FROM wide");
    stage.world.runFor(Duration.ofMillis(200));
    assertThat(query).isDone();
    assertThat(query.join().rows().integer(0, 0)).isEqualTo(300);

    if (clientLeaves) {
      stage
          .cluster
          .machines(Role.GATEWAY)
          .forEach(each -> stage.killForAWhile(each, Duration.ZERO));
    }
    staging.complete(null);
    assertThat(stage.await(insert).succeeded()).isEqualTo(!clientLeaves);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(count("wide WHERE a = 1")).isEqualTo(clientLeaves ? 300 : 0);
  }

  private void keepClearing(int firstKey, boolean isEven) {
    String rows =
        IntStream.range(firstKey, firstKey + 300)
            .mapToObj(key -> "(" + key + (isEven ? ", 1, NULL)" : ", NULL, 1)"))
            .collect(joining(", "));
    client
        .sql(DATABASE, "INSERT INTO wide VALUES " + rows)
        .thenRun(() -> keepClearing(firstKey, !isEven));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryWaitsForAnInsertThatMayStillCommit(boolean ownerHearsOfTheCommit) {
    var insert = client.sql(DATABASE, CLEARING);
    stage.until("it is staged", () -> stage.isAt("correct_rows", "commit"));
    int[] manifests = {0};
    var settling =
        stage.cluster.holdStorageCalls(
            (_, call) -> call instanceof CoordinatorRequest.CommitManifest && ++manifests[0] > 0);
    stage.until("it has committed", () -> stage.isAt("correct_rows", "publish"));
    if (ownerHearsOfTheCommit) {
      stage.world.runFor(Duration.ofMillis(100));
    }
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::pause);
    assertThat(stage.await(insert).status()).isEqualTo(503);
    assertThat(count("t WHERE time > to_timestamp(5)")).isOne();

    var query = client.sql(DATABASE, "SELECT a, b FROM t WHERE time = to_timestamp(0)");
    assertThat(stage.await(query).status()).isEqualTo(503);

    assertThat(manifests[0] > 0)
        .as("the owner has begun to settle")
        .isEqualTo(ownerHearsOfTheCommit);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::resume);
    settling.complete(null);
    assertThat(rows("SELECT a, b FROM t WHERE time = to_timestamp(0)")).hasToString("[[null, 2]]");
  }
}
