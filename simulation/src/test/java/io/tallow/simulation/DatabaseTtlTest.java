package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TableSchema;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Which tables follow a change of their database's TTL, and which of their rows that saves. */
final class DatabaseTtlTest {
  private static final String COLUMNS = " (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)";

  private Stage stage;
  private TextClient client;

  @Test
  void aLongerTtlSavesTheRowsOfTheTablesThatTookTheirsFromIt() {
    start(_ -> {});
    makeTables();
    run("ALTER DATABASE south SET (ttl = '10 years')");
    assertThat(tablesWithRowsLater()).containsExactly("written", "asked");
  }

  @Test
  void aShorterTtlReachesNoTableAndEndsNoFollowing() {
    start(_ -> {});
    makeTables();
    run("ALTER DATABASE south SET (ttl = '1 second')");
    assertThat(ttlOf("written")).hasMinutes(1);
    run("ALTER DATABASE south SET (ttl = '30 seconds')");
    assertThat(ttlOf("written")).hasMinutes(1);
    run("ALTER DATABASE south SET (ttl = 'none')");
    assertThat(tablesWithRowsLater()).containsExactly("written", "asked");
  }

  @Test
  void aTablesLatestStatementDecides() {
    start(_ -> {});
    makeTables();
    run("ALTER TABLE written SET (ttl = '1 minute')");
    run("ALTER TABLE own SET (ttl = 'default')");
    run("TRUNCATE asked; INSERT INTO asked VALUES (now(), 2)");
    run("ALTER DATABASE south SET (ttl = '1 day')");
    assertThat(tablesWithRowsLater()).containsExactly("asked", "own");
  }

  @Test
  void aDroppedTableFollowsWhenItComesBack() {
    start(_ -> {});
    makeTables();
    List.of("DROP TABLE written", "TRUNCATE asked", "DROP TABLE own").forEach(this::run);
    run("ALTER DATABASE south SET (ttl = '1 day')");
    stage.world.runFor(Duration.ofMinutes(2));
    List.of("written", "asked", "own").forEach(table -> run("UNDROP TABLE " + table));
    assertThat(tablesWithRowsLater()).containsExactly("written", "asked");
  }

  @Test
  void aTableThatWasAskedForBeforeTheRaiseGetsIt() {
    start(_ -> {});
    stage.await(stage.ask(new AdminRequest.HoldStep("plan", null, true)));
    var raise = client.sql("south", "ALTER DATABASE south SET (ttl = '1 day')");
    stage.until("the raise waits", () -> stage.ledger().unfinished().size() == 1);
    var create = client.sql("south", "CREATE TABLE late" + COLUMNS + " WITH (ttl = 'default')");
    stage.until("the table waits", () -> stage.ledger().unfinished().size() == 2);
    stage.await(stage.ask(new AdminRequest.HoldStep("plan", null, false)));
    assertThat(stage.await(raise).error() + stage.await(create).error()).isEmpty();
    assertThat(ttlOf("late")).hasDays(1);
  }

  @Test
  void withoutARecordATableFollowsIfItHasTheDatabasesTtl() {
    start(DatabaseTtlTest::holdAtVersion5);
    makeTables();
    run("ALTER TABLE own SET (ttl = '50 seconds')");
    run("ALTER DATABASE south SET (ttl = '1 day')");
    assertThat(schemaOf("written").declaration().ttlOrigin()).isNull();
    assertThat(tablesWithRowsLater()).containsExactly("written", "asked");
  }

  @Test
  void withoutARecordADroppedTableFollowsToo() {
    start(DatabaseTtlTest::holdAtVersion5);
    makeTables();
    run("ALTER TABLE own SET (ttl = '50 seconds')");
    List.of("DROP TABLE written", "TRUNCATE asked", "DROP TABLE own").forEach(this::run);
    run("ALTER DATABASE south SET (ttl = '1 hour')");
    run("ALTER DATABASE south SET (ttl = '1 day')");
    stage.world.runFor(Duration.ofMinutes(2));
    List.of("written", "asked", "own").forEach(table -> run("UNDROP TABLE " + table));
    assertThat(tablesWithRowsLater()).containsExactly("written", "asked");
    assertThat(ttlOf("written")).hasDays(1);
  }

  @Test
  void aRaiseReachesADatabasesOnlyTableWhileItIsDropped() {
    start(DatabaseTtlTest::holdAtVersion5);
    run("CREATE TABLE asked" + COLUMNS + " WITH (ttl = 'default')");
    run("INSERT INTO asked VALUES (now() - INTERVAL '50 seconds', 1), (now(), 2)");
    stage.world.runFor(Duration.ofSeconds(20));
    run("DROP TABLE asked");
    run("ALTER DATABASE south SET (ttl = '1 day')");
    stage.world.runFor(Duration.ofMinutes(2));
    run("UNDROP TABLE asked");
    assertThat(run("SELECT n FROM asked")).hasToString("[[2]]");
  }

  private static void holdAtVersion5(SimulatedCluster cluster) {
    cluster
        .machines(Role.COORDINATOR)
        .forEach(each -> cluster.install(each, new VersionRange(5, 5)));
  }

  private void start(Consumer<SimulatedCluster> prepare) {
    stage = new Stage(1, null, prepare);
    stage.stopLoad();
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south WITH (regions = 2, ttl = '1 minute')");
  }

  private void makeTables() {
    assertThat(client.untilDecided(() -> client.write("south", "written n=1i")).error()).isEmpty();
    run("CREATE TABLE asked" + COLUMNS + " WITH (ttl = 'default')");
    run("CREATE TABLE own" + COLUMNS + " WITH (ttl = '1 minute')");
    run("INSERT INTO asked VALUES (now(), 1)");
    run("INSERT INTO own VALUES (now(), 1)");
  }

  private List<String> tablesWithRowsLater() {
    stage.world.runFor(Duration.ofMinutes(2));
    return List.of("written", "asked", "own").stream()
        .filter(table -> !run("SELECT n FROM " + table).isEmpty())
        .toList();
  }

  private Duration ttlOf(String table) {
    return Duration.ofNanos(schemaOf(table).ttlNanos());
  }

  private TableSchema schemaOf(String table) {
    var catalog = stage.state().catalog();
    return catalog.findTable(catalog.database("south").id(), table).schema();
  }

  private List<List<Object>> run(String statement) {
    TextClient.Answer answer = client.decide("south", statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows();
  }
}
