package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row whose NULL clears a field is stored in one step. */
final class ClearingTest extends SqlStage {
  private static final String UPSERT =
      " ON CONFLICT (id) DO UPDATE SET a = EXCLUDED.a, b = EXCLUDED.b";
  private static final String MIXED = "orders WHERE (a IS NULL) = (b IS NULL)";

  @BeforeEach
  void createTable() {
    run("CREATE TABLE orders (id BIGINT PRIMARY KEY, a BIGINT, b TEXT)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", UPSERT})
  void twoAtOnceLeaveTheRowOfOne(String clause) {
    for (int id = 0; id < 10; id++) {
      var one = client.sql(DATABASE, insert(id, "1500, NULL") + clause);
      var other = client.sql(DATABASE, insert(id, "NULL, 'grid'") + clause);
      assertThat(stage.world.await(one).error()).isEmpty();
      assertThat(stage.world.await(other).error()).isEmpty();
    }
    assertThat(count("orders")).isEqualTo(10);
    assertThat(count(MIXED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", UPSERT})
  void aGatewayThatDiesAtTheCommitLeavesAWholeRow(String clause) {
    run(insert(1, "1500, NULL"));
    stage.atCommit(
        () -> stage.isAt("correct_rows", "publish"),
        () ->
            stage
                .cluster
                .machines(Role.GATEWAY)
                .forEach(gateway -> stage.killForAWhile(gateway, Duration.ofSeconds(1))));
    var answer = client.sql(DATABASE, insert(1, "NULL, 'grid'") + clause);
    assertThat(stage.world.await(answer).succeeded()).isFalse();
    assertThat(count("orders WHERE a IS NULL AND b = 'grid'")).isOne();
  }

  @Test
  void aNullClearsTheValueThatAnUpdateHasStaged() {
    run(insert(1, "0, NULL"));
    var update = client.sql(DATABASE, "UPDATE orders SET b = 'grid' WHERE a = 0");
    runUntilStaged(update);
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    var answer = client.untilDecided(() -> client.sql(DATABASE, insert(1, "1500, NULL")));
    assertThat(answer.error()).isEmpty();
    stage.world.await(update);
    assertThat(rows("SELECT a, b FROM orders")).hasToString("[[1500, null]]");
  }

  @Test
  void statementsThatRaceInOneOfTheirRegionsStoreAllRows() {
    String rows = "INSERT INTO orders SELECT g, %s FROM generate_series(%d, %d) g";
    var one = client.sql(DATABASE, rows.formatted("1500, NULL", 1, 20));
    var other = client.sql(DATABASE, rows.formatted("NULL, 'grid'", 20, 39));
    assertThat(stage.world.await(one).error()).isEmpty();
    assertThat(stage.world.await(other).error()).isEmpty();
    assertThat(count("orders")).isEqualTo(39);
    assertThat(count(MIXED)).isZero();
  }

  @Test
  void aNullThatClearsNothingNeedsNoCoordinator() {
    run(insert(1, "1500, NULL"));
    stage.cluster.machines(Role.COORDINATOR).forEach(node -> node.kill());
    var answer = client.sql(DATABASE, "INSERT INTO orders VALUES (1, 7, NULL), (2, NULL, 'grid')");
    assertThat(stage.world.await(answer).error()).isEmpty();
  }

  @Test
  void eachRowKeepsTheFieldsThatItDoesNotSet() {
    run("INSERT INTO orders VALUES (1, 1, 'one'), (2, 2, 'two')");
    run(
        "INSERT INTO orders VALUES (1, NULL, NULL), (2, NULL, 'new'), (3, 3, NULL) ON CONFLICT (id) DO UPDATE SET a = EXCLUDED.a, b = coalesce(EXCLUDED.b, orders.b)");
    assertThat(rows("SELECT a, b FROM orders ORDER BY id"))
        .hasToString("[[null, one], [null, new], [3, null]]");
  }

  @Test
  void longTextsAreStoredBesideANull() {
    run(insert(1, "1500, NULL"));
    run("INSERT INTO orders SELECT g, NULL, repeat('€', 70000) FROM generate_series(1, 50) g");
    assertThat(count("orders WHERE length(b) = 70000")).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"ADD c BIGINT, 200", "RENAME b TO note, 503"})
  void noPieceIsStoredTwiceWhenTheTableChanges(String change, int status) {
    String rows = "INSERT INTO orders SELECT g, %s FROM generate_series(1, 30000) g";
    run(rows.formatted("1, 'grid'"));
    var answer = client.sql(DATABASE, rows.formatted("2, NULL"));
    runUntilStaged(answer);
    run("ALTER TABLE orders " + change, "INSERT INTO orders (id, a) VALUES (1, 3)");
    assertThat(stage.world.await(answer).status()).isEqualTo(status);
    assertThat(count("orders WHERE a = 3")).isOne();
    assertThat(count("orders WHERE a = 1") == 0).isEqualTo(status == 200);
  }

  @Test
  void aStatementThatStartsAgainInABlockDoesNotFindItsOwnRow() {
    run(
        "ALTER DATABASE south SET (undrop_window = 'none')",
        tableWithTtl("10 days"),
        "ALTER TABLE t ADD b BIGINT DEFAULT -1",
        "ALTER TABLE t ALTER b SET DEFAULT -6",
        "ALTER TABLE t SET (ttl = '30 days')",
        "ALTER TABLE t ADD x TEXT; INSERT INTO t (time, k, n) VALUES (now() - INTERVAL '25 days', 's', NULL) ON CONFLICT (k, time) DO UPDATE SET n = EXCLUDED.n");
    assertThat(rows("SELECT b FROM t")).hasToString("[[-6]]");
  }

  @ParameterizedTest
  @CsvSource({"b = 'grid', 100", "a = 5, 1"})
  void aNullDoesNotWaitForAnUpdateThatCannotFillItsField(String assignment, int id) {
    run("INSERT INTO orders SELECT g, 0, NULL FROM generate_series(1, 40) g");
    stage.hold("commit", true);
    var update = client.sql(DATABASE, "UPDATE orders SET " + assignment);
    runUntilStaged(update);
    var answer = client.sql(DATABASE, insert(id, "1500, NULL"));
    stage.world.runFor(Duration.ofMillis(500));
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    stage.hold("commit", false);
    assertThat(stage.world.await(update).error()).isEmpty();
    assertThat(rows("SELECT a, b FROM orders WHERE id = " + id)).hasToString("[[1500, null]]");
  }

  @Test
  void aNullClearsTheValueOfANewRowThatAnUpsertHasStaged() {
    stage.hold("commit", true);
    var upsert = client.sql(DATABASE, insert(1, "0, 'grid'") + " ON CONFLICT DO NOTHING");
    runUntilStaged(upsert);
    var answer = client.sql(DATABASE, insert(1, "1500, NULL"));
    stage.world.runFor(Duration.ofMillis(500));
    stage.hold("commit", false);
    assertThat(stage.world.await(upsert).error()).isEmpty();
    assertThat(stage.world.await(answer).error()).isEmpty();
    assertThat(rows("SELECT a, b FROM orders")).hasToString("[[1500, null]]");
  }

  private void runUntilStaged(CompletableFuture<?> statement) {
    while (!stage.isAt("correct_rows", "commit")) {
      assertThat(statement).isNotDone();
      stage.world.runFor(Duration.ofNanos(100_000));
    }
  }

  private static String insert(int id, String values) {
    return "INSERT INTO orders VALUES (" + id + ", " + values + ")";
  }
}
