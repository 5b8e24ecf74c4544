package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an accepted loss, a region replays just the records that its newest manifest lacks. */
final class LostFlushTest {
  private static final String DATABASE = "south";

  /** What else the lost history did to the region. */
  enum Also {
    NOTHING,
    SPLIT_BEFORE_THE_CORRECTIONS,
    SPLIT_AFTER_THEM
  }

  private Stage stage;
  private TextClient client;

  /** A block logs its rows without a batch's id, as all writes did before cluster version 5. */
  @ParameterizedTest
  @EnumSource
  void rowsWithoutAnIdUndoNoCorrection(Also also) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE, mw BIGINT)");
    sql("INSERT INTO farms VALUES (1, 'north', 10), (2, 'south', 10)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    if (also == Also.SPLIT_BEFORE_THE_CORRECTIONS) {
      split();
    }
    sql("DELETE FROM farms WHERE id = 1");
    sql("UPDATE farms SET mw = 20 WHERE id = 2");
    sql("INSERT INTO farms VALUES (3, 'north', 30)");
    if (also == Also.SPLIT_AFTER_THEM) {
      split();
    }
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT * FROM farms ORDER BY id"))
        .isEqualTo("[[2, south, 20], [3, north, 30]]");
  }

  /** Nothing tells how much of the log it holds, so a replay could undo its corrections. */
  @ParameterizedTest
  @CsvSource({
    "false, NOTHING",
    "true, NOTHING",
    "true, SPLIT_BEFORE_THE_CORRECTIONS",
    "true, SPLIT_AFTER_THEM",
    "false, SPLIT_AFTER_THEM"
  })
  void aLostManifestWithoutAMarkIsRefused(boolean hasIds, Also also) throws IOException {
    start(Duration.ofHours(1), 6);
    stage.cluster.omitFlushMarks();
    sql(
        hasIds
            ? "CREATE TABLE farms (time TIMESTAMPTZ, k TEXT, id INTEGER, PRIMARY KEY (k, time))"
            : "CREATE TABLE farms (built TIMESTAMPTZ, k TEXT PRIMARY KEY, id INTEGER UNIQUE)");
    sql("INSERT INTO farms VALUES (now(), 'deleted', 1)");
    sql("CREATE TABLE unflushed_since (id INTEGER PRIMARY KEY)");
    sql("INSERT INTO unflushed_since VALUES (1), (2)");
    sql("DELETE FROM unflushed_since WHERE id = 1");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("INSERT INTO unflushed_since VALUES (3)");
    sql("INSERT INTO farms VALUES (now(), 'updated', 2)");
    if (also == Also.SPLIT_BEFORE_THE_CORRECTIONS) {
      split();
    }
    sql("DELETE FROM farms WHERE id = 1");
    sql("UPDATE farms SET id = 20 WHERE id = 2");
    sql("INSERT INTO farms VALUES (now(), 'logged', 3)");
    if (also == Also.SPLIT_AFTER_THEM) {
      split();
    }
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT id FROM unflushed_since ORDER BY id")).isEqualTo("[[2], [3]]");
    assertRefused("farms");
    sql("TRUNCATE farms");
    sql("INSERT INTO farms VALUES (now(), 'reloaded', 4)");
    assertThat(sql("SELECT id FROM farms")).isEqualTo("[[4]]");
  }

  private void assertRefused(String table) {
    assertThat(stage.await(client.sql(DATABASE, "SELECT count(*) FROM " + table)).error())
        .contains("could not prove", table, "backup");
  }

  @ParameterizedTest
  @EnumSource
  void aNullStaysNullThoughItsFieldsDefaultIsLost(Also also) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (id INTEGER PRIMARY KEY, name TEXT, mw BIGINT)");
    sql("INSERT INTO farms VALUES (1, 'north', 10), (2, 'south', 10)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    if (also == Also.SPLIT_BEFORE_THE_CORRECTIONS) {
      split();
    }
    sql("ALTER TABLE farms ALTER name SET DEFAULT 'new', ALTER mw SET DEFAULT 5");
    sql("UPDATE farms SET name = NULL, mw = NULL WHERE id = 1");
    if (also == Also.SPLIT_AFTER_THEM) {
      split();
    }
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    sql("INSERT INTO farms (id) VALUES (3)");
    assertThat(sql("SELECT * FROM farms ORDER BY id"))
        .isEqualTo("[[1, null, null], [2, south, 10], [3, null, null]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id INTEGER PRIMARY KEY", "id INTEGER", "id SERIAL PRIMARY KEY"})
  void soDoesOneThatWasInserted(String id) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (%s, mw BIGINT)".formatted(id));
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("ALTER TABLE farms ALTER mw SET DEFAULT 5");
    sql("INSERT INTO farms VALUES (1, NULL)");
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT * FROM farms")).isEqualTo("[[1, null]]");
  }

  @Test
  void aNullStaysNullThoughTheDropOfItsFieldIsLostToo() throws IOException {
    start(Duration.ofHours(1), 5);
    sql("CREATE TABLE farms (id TEXT PRIMARY KEY, name TEXT, mw BIGINT)");
    sql("INSERT INTO farms VALUES ('1', 'north', 10)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("ALTER TABLE farms ALTER mw SET DEFAULT 5");
    sql("UPDATE farms SET mw = NULL");
    sql("ALTER TABLE farms DROP mw");
    sql("UPDATE farms SET name = 'south'");
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT * FROM farms")).isEqualTo("[[1, south, null]]");
  }

  @Test
  void aMendedFieldShowsNoValueOfALostColumn() throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, mw BIGINT)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("ALTER TABLE farms ADD rpm BIGINT");
    sql("INSERT INTO farms (rpm) VALUES (1800), (1900)");
    sql("ALTER TABLE farms ALTER mw SET DEFAULT 5");
    sql("UPDATE farms SET mw = 7 WHERE id = 2");
    stage.world.runFor(Duration.ofSeconds(5));

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));

    sql("INSERT INTO farms VALUES (3, 8)");
    assertThat(sql("SELECT mw FROM farms ORDER BY id")).isEqualTo("[[null], [7], [8]]");
  }

  @Test
  void aNullStaysNullThoughTheDropOfItsViewIsLostToo() throws IOException {
    loseUnderAView("ALTER TABLE t ALTER n SET DEFAULT 5", "UPDATE t SET n = NULL");

    assertThat(sql("SELECT n FROM t")).isEqualTo("[[null]]");
    assertThat(client.decide(DATABASE, "SELECT * FROM v").error()).contains("does not exist");
    assertThat(sql("SELECT * FROM of_keys")).isEqualTo("[[a]]");
  }

  @Test
  void aValueFitsItsTypeThoughAWideningIsLost() throws IOException {
    loseUnderAView("ALTER TABLE t ALTER n TYPE BIGINT", "UPDATE t SET n = 5000000000");

    assertThat(sql("SELECT n FROM t")).isEqualTo("[[5000000000]]");
    assertThat(typeOf("t", "n")).isEqualTo("[[bigint]]");
    assertThat(client.decide(DATABASE, "SELECT * FROM above").error()).contains("does not exist");
    sql(SqlStage.viewWithTtl("none"));
    assertThat(sql("SELECT n FROM v")).isEqualTo("[[5000000000]]");
  }

  private void loseUnderAView(String... statements) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n INTEGER, PRIMARY KEY (k, time))");
    sql(SqlStage.viewWithTtl("none"));
    sql("CREATE VIEW above AS SELECT * FROM v");
    sql("CREATE VIEW of_keys AS SELECT k FROM t");
    sql(SqlStage.days(1, 1));
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("DROP MATERIALIZED VIEW v CASCADE");
    lose(loseLaterEntries, statements);
  }

  /** A flushed value brings its type back. One that is only in the log is lost with the type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n SMALLINT                 | INTEGER        | 70000    | smallint          | integer
          n VARCHAR(2)               | TEXT           | longer   | character varying | text
          n NUMERIC(3, 1)            | NUMERIC(8, 1)  | 12345.6  | numeric           | numeric
          n INTEGER, PRIMARY KEY (n) | TEXT           | nonumber | integer           | text
          """)
  void noValueExceedsItsType(String column, String wider, String value, String before, String after)
      throws IOException {
    start(Duration.ofHours(1), 6);
    for (String table : List.of("flushed", "logged")) {
      sql("CREATE TABLE %s (note TEXT, %s)".formatted(table, column));
      sql("INSERT INTO %s VALUES ('old', '1')".formatted(table));
    }
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    for (String table : List.of("flushed", "logged")) {
      sql("ALTER TABLE %s ALTER n TYPE %s".formatted(table, wider));
      sql("INSERT INTO %s VALUES ('fits', '2'), ('wide', '%s')".formatted(table, value));
    }
    lose(loseLaterEntries, "DELETE FROM flushed WHERE note = 'old'");

    assertThat(sql("SELECT n::text FROM flushed WHERE note = 'wide'"))
        .isEqualTo("[[" + value + "]]");
    assertThat(typeOf("flushed", "n")).isEqualTo("[[" + after + "]]");
    assertThat(sql("SELECT note FROM logged ORDER BY 1")).isEqualTo("[[fits], [old]]");
    assertThat(typeOf("logged", "n")).isEqualTo("[[" + before + "]]");
  }

  /** Such a type puts later values in a new column. Without it, rows would mix old and new ones. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTEGER           | DOUBLE PRECISION | 2.5   | double precision
          BIGINT NOT NULL   | TEXT             | word  | text
          INTEGER DEFAULT 4 | DOUBLE PRECISION | 2.5   | double precision
          NUMERIC(3)        | NUMERIC          | 2.125 | numeric
          """)
  void aWiderTypeThatIsStoredAnotherWayComesBackToo(
      String type, String wider, String value, String shown) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE t (id TEXT PRIMARY KEY, n %s, note TEXT)".formatted(type));
    sql("CREATE VIEW v AS SELECT n FROM t");
    sql("INSERT INTO t VALUES ('a', 1, 'old'), ('b', 3, 'old')");
    lose(
        stage.consensus.rollBackLater(),
        "DROP VIEW v",
        "ALTER TABLE t ALTER n TYPE " + wider,
        "INSERT INTO t VALUES ('c', '%s', 'new')".formatted(value),
        "UPDATE t SET n = '%s', note = 'new' WHERE id = 'a'".formatted(value));

    assertThat(sql("SELECT id, n::text, note FROM t ORDER BY id"))
        .isEqualTo("[[a, %s, new], [b, 3, old], [c, %s, new]]".formatted(value, value));
    assertThat(typeOf("t", "n")).isEqualTo("[[" + shown + "]]");
    assertThat(client.decide(DATABASE, "SELECT * FROM v").error()).contains("does not exist");
  }

  @Test
  void beforeVersion6SuchATableIsRefused() throws IOException {
    start(Duration.ofHours(1), 5);
    sql("CREATE TABLE t (id TEXT PRIMARY KEY, n BIGINT, note TEXT)");
    sql("INSERT INTO t VALUES ('a', 1, 'old')");
    lose(
        stage.consensus.rollBackLater(),
        "ALTER TABLE t ALTER n TYPE TEXT",
        "UPDATE t SET n = 'word', note = 'new'");

    assertRefused("t");
  }

  /** Each default is stored in a hidden column, and the first also stands for rows without one. */
  @Test
  void aRowKeepsTheLostDefaultThatItWasGiven() throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)");
    sql("INSERT INTO t VALUES ('a', 'old')");
    sql("ALTER TABLE t ADD n INTEGER DEFAULT 4");
    lose(
        stage.consensus.rollBackLater(),
        "ALTER TABLE t ALTER n SET DEFAULT 5",
        "INSERT INTO t (id) VALUES ('b')",
        "ALTER TABLE t ALTER n TYPE DOUBLE PRECISION",
        "ALTER TABLE t ALTER n SET DEFAULT 6.5",
        "INSERT INTO t (id) VALUES ('c')",
        "ALTER TABLE t ALTER n TYPE TEXT",
        "INSERT INTO t (id, n) VALUES ('d', 'word'), ('e', NULL)",
        "UPDATE t SET note = 'new'");

    sql("INSERT INTO t (id) VALUES ('f')");
    assertThat(sql("SELECT n FROM t ORDER BY id"))
        .isEqualTo("[[4], [5], [6.5], [word], [null], [4]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET DEFAULT 5", "TYPE TEXT"})
  void aRowThatIsOnlyLoggedShowsNoDefaultThatItNeverHad(String change) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE t (id TEXT PRIMARY KEY, dropped TEXT)");
    sql("INSERT INTO t VALUES ('a', 'logged')");
    sql("ALTER TABLE t ADD n INTEGER DEFAULT 4, ADD last TEXT");
    sql("INSERT INTO t (id, last) VALUES ('b', 'logged')");
    sql("ALTER TABLE t DROP dropped, DROP last");
    lose(
        stage.consensus.rollBackLater(),
        "INSERT INTO t VALUES ('c', 3)",
        "ALTER TABLE t ALTER n " + change,
        change.startsWith("SET")
            ? "INSERT INTO t (id) VALUES ('d')"
            : "INSERT INTO t VALUES ('d', '5')");

    assertThat(sql("SELECT * FROM t ORDER BY id"))
        .isIn("[[a, 4], [b, 4], [c, 3]]", "[[a, 4], [b, 4], [c, 3], [d, 5]]");
  }

  /** The flush after the drop leaves out the 2, and an older object still has the 1. */
  @Test
  void aDroppedFieldDoesNotComeBackWithAnOverwrittenValue() throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (id TEXT PRIMARY KEY, name TEXT, mw INTEGER)");
    sql("CREATE VIEW sizes AS SELECT mw FROM farms");
    sql("INSERT INTO farms VALUES ('a', 'north', 1)");
    sql("UPDATE farms SET name = 'south'");
    sql("INSERT INTO farms (id, mw) VALUES ('a', 2)");
    lose(
        stage.consensus.rollBackLater(),
        "ALTER TABLE farms DROP mw CASCADE",
        "UPDATE farms SET name = 'west'");

    assertThat(sql("SELECT * FROM farms")).isEqualTo("[[a, west]]");
    assertThat(client.decide(DATABASE, "SELECT * FROM sizes").error()).contains("does not exist");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE", "TRUNCATE"})
  void aTableThatIsBroughtBackAgainHasItsLostColumnsToo(String removal) throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (id TEXT PRIMARY KEY, mw INTEGER, name TEXT)");
    sql("INSERT INTO farms VALUES ('a', 1, 'north')");
    sql(removal + " farms");
    stage.world.runFor(Duration.ofSeconds(15));
    lose(
        stage.consensus.rollBackLater(),
        "UNDROP TABLE farms",
        "ALTER TABLE farms ALTER mw TYPE BIGINT, ALTER name SET DEFAULT 'new'",
        "UPDATE farms SET mw = 5000000000, name = NULL");

    sql("UNDROP TABLE farms");
    assertThat(sql("SELECT mw, name FROM farms")).isEqualTo("[[5000000000, null]]");
    assertThat(typeOf("farms", "mw")).isEqualTo("[[bigint]]");
  }

  /** Turning version 6 on has an idle region record its types, which proves its table too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void beforeVersion6OnlyATableThatMayHaveBeenWidenedIsRefused(boolean turnedOn)
      throws IOException {
    start(Duration.ofMinutes(1), 5);
    sql("CREATE TABLE plain (id TEXT PRIMARY KEY, mw BIGINT)");
    sql("CREATE TABLE narrow (id TEXT PRIMARY KEY, mw INTEGER)");
    sql("INSERT INTO plain VALUES ('a', 1)");
    sql("INSERT INTO narrow VALUES ('a', 1)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("ALTER TABLE plain ALTER mw SET DEFAULT 5");
    sql("UPDATE plain SET mw = NULL");
    sql("ALTER TABLE narrow ALTER mw TYPE BIGINT");
    sql("UPDATE narrow SET mw = 5000000000");
    stage.cluster.restartAs(stage.leader(), VersionRange.OF_THIS_BUILD);
    stage.world.runFor(Duration.ofSeconds(5));
    if (turnedOn) {
      stage.await(stage.ask(new AdminRequest.RaiseVersion(6)));
    }
    stage.world.runFor(Duration.ofMinutes(2));
    lose(loseLaterEntries);

    assertThat(stage.state().version()).isEqualTo(VersionRange.OF_THIS_BUILD.newest());
    assertThat(sql("SELECT mw FROM plain")).isEqualTo("[[null]]");
    if (turnedOn) {
      assertThat(sql("SELECT mw FROM narrow") + typeOf("narrow", "mw"))
          .isEqualTo("[[5000000000]][[bigint]]");
    } else {
      assertRefused("narrow");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM narrow WHERE id = 'a'",
        "UPDATE narrow SET mw = 1",
        "INSERT INTO narrow VALUES ('b', 2)",
        "ALTER TABLE narrow ALTER mw SET NOT NULL",
        "ALTER TABLE narrow ADD extra TEXT; INSERT INTO narrow VALUES ('b', 2, 'c')",
        "INSERT INTO plain SELECT * FROM narrow"
      })
  void whatNeedsARefusedTableFailsAndDoesNotHoldUpItsDrop(String statement) throws IOException {
    beforeVersion6OnlyATableThatMayHaveBeenWidenedIsRefused(false);

    assertThat(stage.await(client.sql(DATABASE, statement)).succeeded()).isFalse();
    sql("DROP TABLE narrow");
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(stage.ledger().unfinished()).isEmpty();
    assertThat(stage.state().leases().all()).as("no log is kept for it").allMatch(Lease::isLive);
    assertThat(client.decide(DATABASE, "UNDROP TABLE narrow").error()).contains("could not prove");
  }

  private String typeOf(String table, String column) {
    return sql(
        "SELECT data_type FROM information_schema.columns WHERE table_name = '%s' AND column_name = '%s'"
            .formatted(table, column));
  }

  private void lose(Runnable loseLaterEntries, String... lastStatements) throws IOException {
    for (String statement : lastStatements) {
      sql(statement);
    }
    stage.world.runFor(Duration.ofSeconds(5));
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(strings = {"await_regions", "commit"})
  void gatewaysLearnOfATableThatTheOlderFolderWasCreating(String step) throws IOException {
    start(Duration.ofHours(1), 6);
    stage.hold(step, true);
    var _ = client.sql(DATABASE, "CREATE TABLE farms (id INTEGER PRIMARY KEY)");
    stage.until("it is held", () -> stage.isAt("create_table", step));
    long id = stage.running("create_table").id();
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, true)));
    Runnable loseLaterEntries = stage.consensus.rollBackLater();

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, false)));
    stage.hold(step, false);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.ledger().result(id).failure()).isNull();

    sql("INSERT INTO farms VALUES (1)");
    sql("CREATE TABLE other (id INTEGER PRIMARY KEY)");
    assertThat(sql("SELECT * FROM farms UNION ALL SELECT * FROM other")).isEqualTo("[[1]]");
  }

  @Test
  void anHeirShowsNoRowsThatTheNextOwnerWouldLack() throws IOException {
    start(Duration.ofHours(1), 6);
    sql("CREATE TABLE farms (time TIMESTAMPTZ, k TEXT, PRIMARY KEY (k, time)) WITH (regions = 4)");
    String insert = "INSERT INTO farms SELECT now(), 'k' || g FROM generate_series(1, 100) g";
    sql(insert);
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    for (Region each : List.copyOf(stage.state().regions().ofTable(region().tableId()))) {
      assertThat(stage.run(new Operation.SplitRegion(each.id())).failure()).isNull();
    }
    for (int i = 0; i < 5; i++) {
      sql(insert);
      stage.world.runFor(Duration.ofSeconds(2));
    }

    stage.acceptLoss(stage.leader(), loseLaterEntries);
    client.decide(null, "CREATE DATABASE after_the_salvage");
    sql(insert);
    String seen = sql("SELECT count(*) FROM farms");
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT count(*) FROM farms")).isEqualTo(seen);
  }

  @Test
  void aTrimmedLogIsReplayedThoughItsFailoverEndsBeforeTheSalvage() throws IOException {
    start(Duration.ofMinutes(1), 6);
    sql("CREATE TABLE farms (id INTEGER PRIMARY KEY)");
    sql("INSERT INTO farms VALUES (1), (2)");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    sql("DELETE FROM farms WHERE id = 1");
    stage.world.runFor(Duration.ofMinutes(2));
    sql("INSERT INTO farms VALUES (3)");

    acceptLossWithoutTheOwner(loseLaterEntries);

    assertThat(sql("SELECT * FROM farms ORDER BY id")).isEqualTo("[[2], [3]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void soIsThatOfARegionThatHasNotFlushed(int version) throws IOException {
    start(Duration.ofMinutes(1), version);
    sql("CREATE TABLE farms (time TIMESTAMPTZ, k TEXT, mw BIGINT, PRIMARY KEY (k, time))");
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(stage.state().leases().get(region().lease()).flushedBefore()).isPositive();
    sql("INSERT INTO farms VALUES (now(), 'north', 3)");

    acceptLossWithoutTheOwner(loseLaterEntries);

    assertThat(sql("SELECT mw FROM farms")).isEqualTo("[[3]]");
  }

  /** The salvage waits for a dead disk node, and the failover does not. */
  private void acceptLossWithoutTheOwner(Runnable loseLaterEntries) throws IOException {
    stage.world.machine(stage.state().leases().get(region().lease()).node().name()).kill();
    stage.world.machine("disk-4").kill();
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(50));
  }

  private void start(Duration flushAge, int version) {
    stage =
        new Stage(
            1,
            flushAge,
            cluster -> {
              cluster.keepOneCoordinator();
              cluster.install(
                  cluster.machines(Role.COORDINATOR).getFirst(), new VersionRange(5, version));
            });
    assertThat(stage.state().version()).isEqualTo(version);
    client = new TextClient(stage.world, stage.cluster);
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
  }

  private void split() {
    assertThat(stage.run(new Operation.SplitRegion(region().id())).failure()).isNull();
  }

  private Region region() {
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "farms").id();
    return stage.state().regions().ofTable(table).getFirst();
  }

  private String sql(String statement) {
    var answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).isEmpty();
    return answer.rows().rows().toString();
  }
}
