package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.AlterAction;
import io.tallow.model.AlterAction.AddColumn;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.expression.Timestamps;
import io.tallow.sql.api.Backend;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionTest {
  private final Client client = new Client();

  private SchemaChange changeOf(String statement) {
    client.run(statement);
    return client.backend.changes.getLast();
  }

  @Test
  void showCreateTableMakesTheSameTable() {
    List<Column> columns = new ArrayList<>(MemoryBackend.COLUMNS);
    columns.addFirst(new Column(6, "a \"b\", c", ColumnType.TEXT, ColumnRole.TAG));
    columns.add(new Column(7, "check", ColumnType.BOOLEAN, ColumnRole.FIELD));
    client.backend.current = MemoryBackend.schema("Fleet", 2, 0, columns);
    assertThat(changeOf(client.run("SHOW CREATE TABLE fleet").getFirst()))
        .isEqualTo(
            new SchemaChange.CreateTable(
                "north",
                "Fleet",
                columns.stream()
                    .map(c -> new ColumnDefinition(c.name(), c.type(), c.role()))
                    .toList(),
                "farm",
                8,
                30 * Timestamps.DAY,
                false));
  }

  @Test
  void namesAreResolvedAsEachActionWillFindThem() {
    assertThat(
            changeOf(
                "ALTER TABLE \"Fleet\" RENAME power TO kw, DROP kw, ADD IF NOT EXISTS Site TEXT TAG, RESET (ttl)"))
        .isEqualTo(
            new SchemaChange.AlterTable(
                "north",
                "Fleet",
                List.of(
                    new AlterAction.RenameColumn("Power", "kw"),
                    new AlterAction.DropColumn("kw", false),
                    new AddColumn(
                        new ColumnDefinition("site", ColumnType.TEXT, ColumnRole.TAG), true),
                    new AlterAction.SetTtl(0)),
                false));
  }

  @Test
  void aNewNameCannotHideOneThatDiffersOnlyInCase() {
    assertThat(changeOf("CREATE TABLE IF NOT EXISTS fleet (time TIMESTAMP PRIMARY KEY)"))
        .hasFieldOrPropertyWithValue("table", "Fleet");
    assertThat(changeOf("ALTER TABLE fleet ADD power FLOAT8").toString()).contains("name=Power");
    assertThat(changeOf("ALTER TABLE fleet ADD \"power\" FLOAT8").toString())
        .contains("name=power");
  }

  @Test
  void aTableTakesItsDatabasesTtlOnlyIfItAsks() {
    var options = new Database.Options(true, Timestamps.DAY, 0, 0, 0, 0, 0, 0, null);
    client.backend.databases.add(new Database(2, "brief", options));
    String create = "CREATE TABLE brief.t (time TIMESTAMP PRIMARY KEY)";
    client.run(create);
    client.run(create + " WITH (ttl = 'default')");
    assertThat(client.backend.changes).extracting("ttlNanos").containsExactly(0L, Timestamps.DAY);
  }

  @Test
  void theCatalogShowsATablesTtl() {
    String query = "SELECT count(*) FROM information_schema.tables WHERE ttl = INTERVAL '30 days'";
    assertThat(client.run(query)).containsExactly("1");
  }

  @Test
  void onlyTheCoordinatorRefusesAnUnknownTable() {
    assertThat(changeOf("DROP TABLE gone"))
        .isEqualTo(new SchemaChange.DropTable("north", "gone", false));
  }

  @Test
  void alteringADatabaseKeepsItsOtherOptions() {
    assertThat(changeOf("ALTER DATABASE north SET (max_series = 5)"))
        .isEqualTo(
            new SchemaChange.AlterDatabase(
                "north",
                new Database.OptionChanges(null, null, null, 5L, null, null, null, null, null)));
  }

  @ParameterizedTest
  @CsvSource({
    "1 year, 366",
    "2 months, 62",
    "P1Y1M1D, 398",
    "30 days, 30",
    "1440min, 1",
    "23h60m, 1",
    "30 00:00:00, 30",
    "168h0m0s, 7"
  })
  void aTtlKeepsRowsForAtLeastAsLongAsItSays(String ttl, long days) {
    assertThat(changeOf("ALTER TABLE fleet SET (ttl = '" + ttl + "')"))
        .hasFieldOrPropertyWithValue(
            "actions", List.of(new AlterAction.SetTtl(days * Timestamps.DAY)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"30", "6M", "1y 6M", "6M 2d", "-1 day", "12m", "1y6m", "30:00", "1 day 30", "1-6"})
  void aDoubtfulTtlIsRefused(String ttl) {
    assertThat(client.failure("ALTER TABLE fleet SET (ttl = '" + ttl + "')"))
        .hasMessageContaining("with a unit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet (time) VALUES (now())",
        "ALTER TABLE fleet DROP power",
        "TRUNCATE fleet",
        "DROP TABLE fleet",
        "CREATE TABLE t (time TIMESTAMP PRIMARY KEY)",
        "DROP DATABASE north",
        "CREATE DATABASE south",
        "SELECT * FROM south.fleet",
        "SHOW TABLES FROM south",
        "DESCRIBE south.public.fleet"
      })
  void aReaderCanOnlyReadItsOwnDatabase(String statement) {
    client.backend.granted = Backend.Access.READ;
    assertThat(client.failure(statement).code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(client.backend.changes).isEmpty();
    assertThat(client.backend.scans).isEmpty();
  }
}
