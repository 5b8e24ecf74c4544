package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.sql.api.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule S5: no answer rests on a copy of the schema that nothing has confirmed. */
class ReplanningTest {
  private static final Column PITCH = new Column(5, "pitch", ColumnType.DOUBLE, ColumnRole.FIELD);

  private final Client client = new Client();
  private final MemoryBackend backend = client.backend;

  @BeforeEach
  void addRows() {
    for (int minute = 0; minute < 10; minute++) {
      backend.add(minute, "marge", "t01", 1.0 * minute);
    }
  }

  private void addPitch(long additiveSince) {
    add(PITCH, additiveSince);
  }

  private void add(Column column, long additiveSince) {
    List<Column> columns = new ArrayList<>(MemoryBackend.COLUMNS);
    columns.add(column);
    backend.current = MemoryBackend.schema("Fleet", 2, additiveSince, columns);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM \"Fleet\"",
        "SELECT * FROM \"Fleet\" LIMIT 0",
        "SELECT * FROM \"Fleet\" WHERE false",
        "SELECT pitch FROM \"Fleet\""
      })
  void aQueryIsPlannedAgainWholeAndNeedsNoCoordinator(String query) {
    addPitch(0);
    assertThat(client.start(query).columns().getLast().name()).isEqualTo("pitch");
    assertThat(backend.refreshes).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DESCRIBE fleet",
        "SHOW CREATE TABLE fleet",
        "EXPLAIN SELECT * FROM fleet",
        "SELECT * FROM information_schema.columns"
      })
  void answersWithoutRowsAreConfirmedToo(String statement) {
    addPitch(0);
    assertThat(String.join("\n", client.run(statement))).contains("pitch");
  }

  @Test
  void aViewThatWasReplacedIsNoticedThroughItsTableOrElseTheCoordinator() {
    var fleet = new View.Source("\"fleet\"", "Fleet", View.inputsOf(backend.current, _ -> false));
    backend.mirroredView =
        view("SELECT 'old' FROM (SELECT count(*) FROM fleet WHERE false) t", List.of(fleet));
    backend.view = view("SELECT 'new' FROM fleet LIMIT 1", List.of(fleet));
    backend.current = backend.current.after(TableChange.Kind.VIEWS);
    assertThat(client.run("SELECT * FROM v")).containsExactly("new");
    assertThat(backend.refreshes).isZero();

    backend.mirroredView = view("SELECT 'old'", List.of());
    backend.view = view("SELECT 'new'", List.of());
    assertThat(client.run("SELECT * FROM v")).containsExactly("new");
  }

  private static TableSchema view(String query, List<View.Source> sources) {
    return TableSchema.ofView(
        8, 1, "v", 1, new View(query, "Z", List.of(new View.Output("age", "text")), sources));
  }

  @Test
  void anInsertIsCheckedAgainstTheVersionThatItIsWrittenTo() {
    addPitch(0);
    client.run("INSERT INTO fleet (time, pitch) VALUES (now(), 1)");
    assertThat(backend.writtenVersions).containsExactly(2L);
  }

  @Test
  void aRenamedTableIsFoundOnlyByItsNewName() {
    TableSchema old = backend.mirrored;
    backend.current = MemoryBackend.schema("renamed", 2, 2, MemoryBackend.COLUMNS);
    assertThat(client.run("SELECT count(*) FROM renamed")).containsExactly("10");
    backend.mirrored = old;
    assertThat(client.failure("SELECT count(*) FROM fleet").code())
        .isEqualTo(ErrorCode.UNKNOWN_TABLE);
  }

  @Test
  void aTableThatMatchesByCaseYieldsToANewerOneWithTheExactName() {
    backend.current = MemoryBackend.schema("fleet", 1, 0, MemoryBackend.COLUMNS.subList(0, 3));
    assertThat(client.start("SELECT * FROM fleet").columns()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM fleet",
        "INSERT INTO fleet (time, energy) VALUES (now(), 1)",
        "SELECT * FROM south.\"Fleet\"",
        "ALTER TABLE south.\"Fleet\" RENAME TO other"
      })
  void aMatchByCaseIsNotUsedUnlessTheCoordinatorConfirmsIt(String statement) {
    backend.databases.add(new Database(2, "South", Database.Options.DEFAULT));
    backend.coordinatorsAway = true;

    assertThat(client.failure(statement).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(backend.scans).isEmpty();
    assertThat(backend.writtenVersions).isEmpty();
    assertThat(backend.changes).isEmpty();
  }

  @Test
  void aStreamedResultOutlivesAnAddedColumn() {
    backend.rowsInPage = 3;
    Result result = client.start("SELECT * FROM fleet");
    addPitch(0);
    assertThat(Client.rows(result)).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void aStreamedResultLeavesOutTheSeriesOfAnAddedTag() {
    backend.rowsInPage = 3;
    Result result = client.start("SELECT * FROM fleet");
    add(new Column(5, "unit", ColumnType.TEXT, ColumnRole.TAG), 0);
    backend.add(9, "marge", "t01", 9.0);
    backend.rows.getLast().set(5, "u1");
    assertThat(Client.rows(result)).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void anInsertedColumnThatMatchesByCaseIsConfirmedFirst() {
    add(new Column(5, "power", ColumnType.BOOLEAN, ColumnRole.FIELD), 0);
    assertThat(client.failure("INSERT INTO \"Fleet\" (time, power) VALUES (now(), 1)").code())
        .isEqualTo(ErrorCode.TYPE_MISMATCH);
    assertThat(backend.writtenVersions).isEmpty();
  }

  @Test
  void aMatchByCaseNeverSelectsWhatIsDestroyed() {
    backend.databases.add(new Database(2, "South", Database.Options.DEFAULT));
    client.run("DROP TABLE fleet");
    client.run("TRUNCATE south.fleet");
    client.run("ALTER TABLE fleet DROP COLUMN energy");
    client.run("ALTER TABLE \"Fleet\" DROP COLUMN power");
    client.run("DROP DATABASE south");
    assertThat(backend.changes)
        .containsExactly(
            new SchemaChange.DropTable("north", "fleet", false),
            new SchemaChange.TruncateTable("south", "fleet"),
            new SchemaChange.AlterTable(
                "north", "fleet", List.of(new AlterAction.DropColumn("energy", false)), false),
            new SchemaChange.AlterTable(
                "north", "Fleet", List.of(new AlterAction.DropColumn("power", false)), false),
            new SchemaChange.DropDatabase("south", false));
  }

  @Test
  void aStreamedResultFailsRatherThanMixSchemas() {
    backend.rowsInPage = 3;
    Result result = client.start("SELECT * FROM fleet");
    addPitch(2);
    assertThatThrownBy(() -> Client.rows(result)).hasMessageContaining("the table changed");
  }
}
