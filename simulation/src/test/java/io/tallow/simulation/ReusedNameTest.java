package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.gateway.security.Secrets;
import io.tallow.model.SchemaChange;
import io.tallow.model.StatementTry;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was meant for a database or a table does not reach a later one of its name. */
final class ReusedNameTest {
  private static final String DATABASE = "south";
  private static final String TABLE = "CREATE TABLE t (time TIMESTAMP, n %s, PRIMARY KEY (time))";
  private static final String INSERT = "INSERT INTO t VALUES ('2026-01-01', 1)";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  ReusedNameTest() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 1)");
  }

  @Test
  void aNewDatabaseInheritsNoKeys() {
    for (int tenant = 0; tenant < 2; tenant++) {
      assertThat(keyed(TABLE.formatted("BIGINT")).error()).isEmpty();
      assertThat(keyed(TABLE.formatted("BIGINT")).error()).isEmpty();
      assertThat(keyed(newTenant(), INSERT).error()).isEmpty();
      assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
      replaceDatabase();
    }
  }

  @Test
  void aNewDatabaseSeesNoProcedureOfTheOld() {
    run(TABLE.formatted("BIGINT"));
    replaceDatabase();
    assertThat(stage.await(stage.ask(new AdminRequest.ListProcedures(DATABASE, 100))).procedures())
        .extracting(Reports.Procedure::type)
        .containsExactly("create_database");
  }

  @Test
  void aLateRequestOfTheOldTenantIsRefused() {
    long old = stage.state().catalog().database(DATABASE).id();
    replaceDatabase();
    var table = new SchemaChange.EnsureTable(DATABASE, "t", List.of(Stage.field("n")));
    var success = StatementTry.begun(1).ended(StatementTry.Phase.SUCCEEDED, "INSERT 0 1");
    for (CoordinatorRequest<?> late :
        List.of(
            new CoordinatorRequest.ChangeSchema(table, "key", old),
            new CoordinatorRequest.NoteTry(DATABASE, "key", success, old))) {
      assertThatThrownBy(() -> stage.await(stage.ask(late)))
          .hasMessageContaining("database not found");
    }
    assertThat(run("SHOW TABLES")).isEqualTo("[]");
    assertThat(stage.state().statementKeys().count()).isZero();
  }

  @Test
  void aRepeatedDropSparesTheNewDatabase() {
    assertThat(keyed("DROP DATABASE south").error()).isEmpty();
    run("CREATE DATABASE south");
    assertThat(keyed("DROP DATABASE south").error()).isEmpty();
    assertThat(run("SHOW DATABASES")).contains(DATABASE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t PURGE", "TRUNCATE t", "ALTER TABLE t DROP COLUMN n"})
  void aRepeatedChangeSparesTheNewDatabase(String change) {
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(change).error()).isEmpty();
    replaceDatabase();
    run(TABLE.formatted("BIGINT"));
    run("INSERT INTO t VALUES ('2026-01-01', 1)");

    assertThat(keyed(change).error()).isEmpty();
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRepeatedInsertSparesTheNewDatabase(int drops) {
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(INSERT).error()).isEmpty();
    for (int drop = 0; drop < drops; drop++) {
      replaceDatabase();
    }
    run(TABLE.formatted("BIGINT"));
    run("INSERT INTO t VALUES ('2026-01-01', 50)");

    for (int repeat = 0; repeat < 2; repeat++) {
      Answer answer = keyed(INSERT);
      assertThat(run("SELECT n FROM t")).isEqualTo("[[50]]");
      assertThat(answer.status()).isEqualTo(409);
      assertThat(answer.error()).contains("was dropped", "use a new key");
    }
    run(INSERT);
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");

    run("INSERT INTO t VALUES ('2026-01-01', 50)");
    var underNewKey = client.sql(DATABASE, INSERT, "new", () -> completedFuture(null));
    assertThat(stage.await(underNewKey).error()).isEmpty();
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void theKeysOfADroppedDatabaseSurviveASnapshot() {
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(INSERT).error()).isEmpty();
    replaceDatabase();

    ClusterState.Image image = stage.state().image();
    var restored = new ClusterState(image);
    assertThat(restored.statementKeys().count()).isOne();
    assertThat(restored.statementKeys().countOf(DATABASE)).isZero();
    assertThat(restored.image().statementKeys()).isEqualTo(image.statementKeys());
  }

  @Test
  void anInsertThatStoredNothingRunsInTheNewDatabase() {
    assertThat(keyed(INSERT).status()).isEqualTo(404);
    replaceDatabase();
    assertThat(keyed(TABLE.formatted("BIGINT")).error()).isEmpty();
    assertThat(keyed(INSERT).error()).isEmpty();
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void aSuccessThatIsReportedAfterTheDropIsNotTheNewTenants() {
    StatementTry first = StatementTry.begun(1);
    stage.await(stage.ask(new CoordinatorRequest.NoteTry(DATABASE, INSERT, first, 0)));
    replaceDatabase();
    var success = first.ended(StatementTry.Phase.SUCCEEDED, "INSERT 0 1");
    stage.await(stage.ask(new CoordinatorRequest.NoteTry(DATABASE, INSERT, success, 0)));
    assertThat(stage.state().statementKeys().countOf(DATABASE)).isZero();

    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(newTenant(), INSERT).error()).isEmpty();
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void theKeysOfADroppedDatabaseExpire() {
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(INSERT).error()).isEmpty();
    run("DROP DATABASE south");
    assertThat(keyed(INSERT).status()).isEqualTo(404);
    stage.world.runFor(Duration.ofMinutes(20));
    assertThat(stage.state().statementKeys().count()).isZero();
  }

  @Test
  void aNewTenantsChangeIsNoRepeat() {
    var drop = new SchemaChange.DropTable(DATABASE, "t", false);
    for (int tenant = 0; tenant < 2; tenant++) {
      run(TABLE.formatted("BIGINT"));
      long id = stage.state().catalog().database(DATABASE).id();
      stage.await(stage.ask(new CoordinatorRequest.ChangeSchema(drop, "key", id)));
      assertThat(run("SHOW TABLES")).isEqualTo("[]");
      replaceDatabase();
    }
  }

  @Test
  void nothingIsQueuedForADatabaseBehindItsDrop() {
    List<Answer> answers =
        queued("DROP DATABASE south", "CREATE DATABASE south", TABLE.formatted("BIGINT"));
    assertThat(answers).extracting(Answer::status).containsExactly(200, 200, 503);
    assertThat(run("SHOW TABLES")).isEqualTo("[]");
  }

  @Test
  void aViewIsNotMadeOnATableThatReplacedItsOwn() {
    run(TABLE.formatted("BIGINT"));
    List<Answer> answers =
        queued("DROP TABLE t", TABLE.formatted("TEXT"), "CREATE VIEW v AS SELECT sum(n) FROM t");
    assertThat(answers.getLast().error()).contains("changed while the view was being made");
    assertThat(run("SHOW TABLES")).isEqualTo("[[t]]");
  }

  @Test
  void aRepeatedViewGetsItsFirstOutcome() {
    String early = "CREATE VIEW early AS SELECT n FROM t";
    String late = "CREATE VIEW late AS SELECT n FROM t";
    Answer refused = keyed(early);
    assertThat(refused.status()).isEqualTo(404);
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed(early)).isEqualTo(refused);
    assertThat(keyed(late).error()).isEmpty();
    run("ALTER TABLE t RENAME COLUMN n TO m");
    assertThat(keyed(late).error()).isEmpty();
    assertThat(run("SHOW TABLES")).isEqualTo("[[late], [t]]");
  }

  @Test
  void aViewCannotNameATableInAText() {
    run(TABLE.formatted("BIGINT"));
    assertThat(keyed("CREATE VIEW v AS SELECT 't'::regclass::text AS name").error())
        .contains("regclass");
  }

  @Test
  void purgingAFreeNameSparesTheTableThatOnceHadIt() {
    run(TABLE.formatted("BIGINT"));
    run("INSERT INTO t VALUES ('2026-01-01', 1)");
    run("TRUNCATE t");
    run("ALTER TABLE t RENAME TO u");
    run("DROP TABLE IF EXISTS t PURGE");
    run("UNDROP TABLE u");
    assertThat(run("SELECT n FROM u")).isEqualTo("[[1]]");
  }

  private void replaceDatabase() {
    run("DROP DATABASE south");
    run("CREATE DATABASE south WITH (regions = 1)");
  }

  /** Sends statements in order, while none can start. */
  private List<Answer> queued(String... statements) {
    stage.hold("plan", true);
    List<CompletableFuture<Answer>> answers =
        List.of(statements).stream()
            .map(statement -> {
              var answer = client.sql(DATABASE, statement);
              stage.world.runFor(Duration.ofMillis(200));
              return answer;
            })
            .toList();
    stage.hold("plan", false);
    return answers.stream().map(stage::await).toList();
  }

  private TextClient newTenant() {
    String secret = "secret" + stage.state().catalog().database(DATABASE).id();
    stage.await(
        stage.ask(
            new AdminRequest.CreateToken(
                secret, DATABASE, Token.Right.WRITE, Secrets.hash(secret))));
    return new TextClient(stage.world, stage.cluster).withToken(secret);
  }

  private Answer keyed(String statement) {
    return keyed(client, statement);
  }

  private Answer keyed(TextClient sender, String statement) {
    return stage.await(sender.sql(DATABASE, statement, statement, () -> completedFuture(null)));
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
