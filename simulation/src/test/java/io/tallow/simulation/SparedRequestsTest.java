package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change to some fields stops just the requests that it could affect (S5, S6). */
final class SparedRequestsTest {
  private static final String DATABASE = "south";
  private static final String CHANGE =
      "ALTER TABLE t DROP COLUMN gone, ADD COLUMN fresh BIGINT, ADD COLUMN \"Mixed\" BIGINT";
  private static final String LINES = "t,farm=a kept=2i 2\nt,farm=b kept=2i 2\nt,farm=c kept=2i 2";

  private static final List<String> SPARED =
      List.of(
          "SELECT count(*) FROM t",
          "SELECT farm, max(kept * 2) AS most FROM t GROUP BY farm ORDER BY most",
          "SELECT a.kept FROM t a JOIN t b USING (farm, time) JOIN u ON u.farm = a.farm");

  private static final List<String> AFFECTED =
      List.of(
          "SELECT gone FROM t",
          "SELECT GONE FROM t",
          "SELECT * FROM t",
          "SELECT t.* FROM t",
          "TABLE t",
          "SELECT kept FROM (SELECT * FROM t) x",
          "SELECT count(*) FROM t NATURAL JOIN u",
          "SELECT count(*) FROM t a JOIN t b USING (gone)",
          "SELECT d FROM t AS x (a, b, c, d)",
          "SELECT kept % 2 AS fresh, count(*) FROM t GROUP BY fresh",
          "SELECT fresh FROM t, u",
          "SELECT mixed FROM t, u",
          "SELECT (SELECT max(kept) FROM t WHERE fresh > 0) FROM u",
          "SELECT sum(kept) OVER w FROM t WINDOW w AS (ORDER BY gone)",
          "SELECT kept FROM v");

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  SparedRequestsTest() {
    client.decide(null, "CREATE DATABASE south WITH (regions = 4)");
    stage.await(client.write(DATABASE, "t,farm=a gone=1i,kept=1i 1\nu,farm=a fresh=1i,mixed=1i 1"));
    client.decide(DATABASE, "CREATE VIEW v AS SELECT kept FROM t");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(statusesOf(AFFECTED)).containsOnly(200);
  }

  @Test
  void whileTheChangeIsPendingOnlyAffectedRequestsNeedTheLeader() {
    holdAtCommit(CHANGE);
    assertOnlyAffectedRequestsWait();
  }

  @Test
  void insertsAndPlansAreSparedToo() {
    holdAtCommit(CHANGE);
    assertThat(
            statusesOf(
                List.of(
                    "INSERT INTO t (time, farm, kept) VALUES ('2026-01-01', 'a', 1)",
                    "INSERT INTO t (time, farm, kept) VALUES ('2026-01-01', 'a', 1) ON CONFLICT (farm, time) DO UPDATE SET kept = EXCLUDED.kept",
                    "INSERT INTO u (time, farm) SELECT time, farm FROM t WHERE kept > 0",
                    "INSERT INTO t (time, farm, kept) SELECT time, farm, kept FROM t",
                    "EXPLAIN SELECT kept FROM t")))
        .containsOnly(200);
    assertThat(
            statusesOf(
                List.of(
                    "INSERT INTO t (time, farm, gone) VALUES ('2026-01-01', 'a', 1)",
                    "INSERT INTO t VALUES ('2026-01-01', 'a', 1, 1)",
                    "INSERT INTO t SELECT time, farm, kept, kept FROM t",
                    "INSERT INTO u (time, farm) SELECT time, farm FROM t WHERE gone > 0",
                    "EXPLAIN SELECT gone FROM t")))
        .containsOnly(503);
  }

  @Test
  void aGatewayThatHasNotHeardOfTheChangeServesTheRest() {
    holdAtCommit(CHANGE);
    commitUnheard();
    assertOnlyAffectedRequestsWait();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP COLUMN gone, SET (ttl = '100000 days')",
        "ALTER TABLE t ADD COLUMN site TEXT TAG",
        "ALTER TABLE t RENAME TO other",
        "TRUNCATE t",
        "DROP TABLE t CASCADE"
      })
  void anyOtherChangeSparesNoQuery(String change) {
    holdAtCommit(change);
    assertThat(statusesOf(SPARED)).containsOnly(503);
  }

  @Test
  void aQueryThatWaitsForARegionGoesOnWhenTheChangeCommits() {
    holdAtCommit(CHANGE);
    for (Machine gateway : stage.cluster.machines(Role.GATEWAY)) {
      stage
          .cluster
          .machines(Role.STORAGE)
          .forEach(node ->
              stage
                  .world
                  .links()
                  .impair(gateway.address(), node.address(), Duration.ofMillis(200), 0));
    }
    var waiting = client.sql(DATABASE, SPARED.getFirst());

    // Starting again would need the leader.
    commitUnheard();

    assertThat(waiting).isNotDone();
    assertThat(stage.await(waiting).rows().integer(0, 0)).isEqualTo(1);
  }

  @Test
  void aQueryGoesOnAtTheNextOwnerIfTheChangeCommitsDuringAFailover() {
    holdAtCommit(CHANGE);
    List<Outcome> outcomes = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((_, request, reply, _) -> {
          if (request instanceof Scan scan
              && scan.use() != null
              && reply instanceof Scanned scanned) {
            outcomes.add(scanned.outcome());
          }
        });
    long database = stage.state().catalog().database(DATABASE).id();
    long table = stage.state().catalog().findTable(database, "t").id();
    stage.owner(stage.state().regions().ofTable(table).getFirst()).losePower();
    var waiting = client.sql(DATABASE, SPARED.getFirst());

    stage.hold("commit", false);

    assertThat(stage.await(waiting).rows().integer(0, 0)).isEqualTo(1);
    assertThat(outcomes).contains(Outcome.DONE).doesNotContain(Outcome.STALE_SCHEMA);
  }

  private void assertOnlyAffectedRequestsWait() {
    assertThat(statusesOf(SPARED)).containsOnly(200);
    assertThat(stage.await(client.write(DATABASE, LINES)).status()).isEqualTo(204);

    var refused =
        List.of(
            // No region may take its part, although only one line names the field.
            client.write(DATABASE, LINES.replace("=2i", "=3i") + "\nt,farm=d gone=3i 3"),
            client.write(DATABASE, LINES.replace("=2i", "=3i") + "\nt,farm=d gone=\"text\" 3"));
    assertThat(statusesOf(AFFECTED)).containsOnly(503);
    assertThat(refused).allMatch(write -> stage.await(write).status() == 503);
    stage.world.links().heal();
    Answer stored = client.decide(DATABASE, "SELECT max(kept) FROM t");
    assertThat(stored.rows().rows()).as(stored.error()).containsExactly(List.of(2L));
  }

  /** Leaves the table marked, and storage nodes unable to ask what became of the change. */
  private void holdAtCommit(String change) {
    stage.hold("commit", true);
    client.sql(DATABASE, change);
    stage.until(
        "it is marked",
        () -> stage.ledger().unfinished().stream().anyMatch(p -> p.step().name().equals("commit")));
    stage.cluster.dropStorageCalls(
        (_, request) -> request instanceof CoordinatorRequest.CheckVersions);
  }

  private void commitUnheard() {
    stage.world.links().allowRelays(false);
    stage.atCommit(
        () -> stage.isAt("alter_table", "publish"),
        () -> stage.cut(stage.cluster.machines(Role.GATEWAY), Role.COORDINATOR));
    stage.ask(new AdminRequest.HoldStep("commit", null, false));
    stage.until("it is done", () -> stage.running("alter_table") == null);
  }

  private List<Integer> statusesOf(List<String> queries) {
    List<CompletableFuture<Answer>> answers =
        queries.stream().map(query -> client.sql(DATABASE, query)).toList();
    return answers.stream().map(answer -> stage.await(answer).status()).toList();
  }
}
