package io.tallow.simulation;

import static io.tallow.simulation.Stage.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.state.Region;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the coordinator decides by itself, and what it tells clients. All times are simulated. */
final class CoordinationTest {
  private final Stage stage = new Stage(2);
  private final Region region = stage.region();
  private final Machine owner = stage.owner(region);

  @Test
  void aNodeThatReturnsIsGivenRegionsAndThenNothingMoves() {
    stage.await(stage.change(Stage.createTable("wide", 33)));
    stage.stopLoad();
    stage.killForAWhile(owner, Duration.ofSeconds(1));
    stage.world.runFor(Duration.ofSeconds(60));
    List<String> balanced = stage.owners();
    stage.world.runFor(Duration.ofMinutes(6));

    assertThat(stage.owners()).isEqualTo(balanced);
    assertThat(balanced.stream().collect(Collectors.groupingBy(n -> n, Collectors.counting())))
        .hasSize(4)
        .allSatisfy((_, count) -> assertThat(count).isBetween(8L, 12L));
    stage.settle();
  }

  @Test
  void aHotRegionSplitsUntilItsTableCoversSeveralNodes() {
    stage.stopLoad();
    stage.await(
        stage.change(
            new SchemaChange.CreateDatabase(
                "hot", new Database.Options(true, 0, 1, 0, 0, 0, 0, 0, null), false)));
    var columns =
        List.of(
            new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG),
            new ColumnDefinition("note", ColumnType.TEXT, ColumnRole.FIELD));
    stage.await(stage.change(new SchemaChange.EnsureTable("hot", "notes", columns)));
    long databaseId = stage.state().catalog().database("hot").id();
    stage.world.runFor(Duration.ofSeconds(1));

    for (int second = 0; second < 60; second++) {
      stage.cluster.onAnyGateway(this::writeTwoMegabytes);
      stage.world.runFor(Duration.ofSeconds(1));
    }

    List<Region> regions = stage.state().regionsOf(databaseId);
    assertThat(regions).hasSizeBetween(3, 8);
    assertThat(regions.stream().map(Region::lease).distinct()).hasSizeGreaterThanOrEqualTo(3);
    assertThat(stage.regions("fleet")).hasSize(3);
  }

  private void writeTwoMegabytes(Router router) {
    TableView table = router.mirror().current().databases().get("hot").tables().get("notes");
    TableSchema schema = table.schema();
    Map<Long, RowBatchWriter> writers = new TreeMap<>();
    RowBuilder row = new RowBuilder();
    for (int farm = 0; farm < 64; farm++) {
      row.clear();
      row.tag(schema.firstTagId(), "farm-" + farm);
      row.textField(schema.column("note").id(), "x".repeat(32 << 10));
      long regionId = table.routes().get(table.indexOf(row.key(schema.firstTagId()))).regionId();
      writers
          .computeIfAbsent(regionId, _ -> new RowBatchWriter(schema.firstTagId(), 64))
          .append(row, 1);
    }
    var _ = new BatchWrite(router, "hot", RowClient.batches(schema, writers));
  }

  @Test
  void tablesOfOneDatabaseKeepTheirLikeRangesTogether() {
    stage.await(stage.change(Stage.createTable("twin", 4)));
    assertThat(stage.regions("twin").stream().map(Region::lease).toList())
        .doesNotHaveDuplicates()
        .isEqualTo(stage.regions("other").stream().map(Region::lease).toList());
  }

  @Test
  void hundredsOfCollectorsWithOneNewFieldCauseOneChange() {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      var columns = List.of(Stage.field(i % 2 == 0 ? "power" : "status"), Stage.field("pitch"));
      answers.add(stage.change(new SchemaChange.EnsureTable(DATABASE, "fleet", columns)));
    }
    answers.forEach(stage::await);

    stage.settle();
    assertThat(stage.results("ensure_table")).hasSize(1);
    assertThat(stage.schema("fleet").version()).isEqualTo(2);
  }

  @Test
  void changesToDifferentOptionsOfADatabaseAllHold() {
    Stream.of(
            new Database.OptionChanges(false, null, null, null, null, null, null, null, null),
            new Database.OptionChanges(null, null, null, 5L, null, null, null, null, null))
        .map(changes -> stage.change(new SchemaChange.AlterDatabase(DATABASE, changes)))
        .toList()
        .forEach(stage::await);

    assertThat(stage.state().catalog().database(DATABASE).options())
        .isEqualTo(new Database.Options(false, 0, 0, 5, 0, 0, 0, 0, null));
  }

  @Test
  void aKeyGivesTheFirstOutcomeAfterALeaderChangeAndOnlyInItsDatabase() {
    var create = new CoordinatorRequest.ChangeSchema(Stage.createTable("new", 1), "key");
    long first = stage.await(stage.ask(create)).procedureId();
    stage.leader().kill();

    assertThat(stage.await(stage.ask(create)).procedureId()).isEqualTo(first);
    var elsewhere = new SchemaChange.CreateDatabase("south", Database.Options.DEFAULT, false);
    stage.await(stage.ask(new CoordinatorRequest.ChangeSchema(elsewhere, "key")));
    assertThat(stage.state().catalog().findDatabase("south")).isNotNull();
  }

  @Test
  void writesAndQueriesGoOnForTenMinutesWithoutCoordinators() {
    stage.stopLoad();
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    for (int minute = 0; minute < 10; minute++) {
      stage.world.runFor(Duration.ofMinutes(1));
      stage.awaitService();
    }

    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.settle();
  }

  @Test
  void reportsShowWhoWaitsForWhom() {
    stage.hold("commit", true);
    stage.change(Stage.addColumn("one"));
    stage.until("it is held", () -> stage.isAt("alter_table", "commit"));
    long holder = stage.running("alter_table").id();
    stage.change(new SchemaChange.DropTable(DATABASE, "fleet", false));
    stage.until("it is queued", () -> stage.running("drop_table") != null);

    Reports.Procedures report =
        stage.await(stage.ask(new AdminRequest.ListProcedures(DATABASE, 0)));

    assertThat(report.procedures())
        .extracting(p -> p.state() + ": " + p.waitingFor())
        .containsExactly(
            "running: operator (held at commit)",
            "queued: lock table/north.fleet (procedure " + holder + ")");
    assertThat(report.locks())
        .contains(
            new Reports.Lock("table/north.fleet", "exclusive", holder, true),
            new Reports.Lock("table/north.fleet", "exclusive", holder + 1, false));
    assertThat(stage.await(stage.ask(new AdminRequest.ListProcedures("south", 9))).procedures())
        .isEmpty();
  }

  @Test
  void aBackupUnderChangesRestoresIntoANewCluster(@TempDir Path folder) {
    Map<RowHistory.Cell, Long> before = stage.cells(DATABASE, "fleet");
    stage.atCommit(
        () -> stage.isAt("backup", "copy"),
        () -> {
          stage.start(new Operation.SplitRegion(region.id()));
          stage.change(Stage.addColumn("pitch"));
          stage.change(new SchemaChange.DropTable(DATABASE, "other", false));
        });
    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();

    Stage fresh = new Stage(3);
    assertThat(fresh.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    Map<RowHistory.Cell, Long> restored = fresh.cells("copy", "fleet");
    assertThat(before).isNotEmpty();
    assertThat(restored.keySet()).containsAll(before.keySet());
    fresh.cluster.machines(Role.STORAGE).getFirst().kill();
    fresh.settle();
    assertThat(fresh.cells("copy", "fleet")).isEqualTo(restored);
  }

  @Test
  void aBackupByPassesHoldsNoPartOfATableThatIsTruncatedHalfway(@TempDir Path folder) {
    Stage stage = Stage.heldAtVersion(5);
    stage.await(stage.change(Stage.createTable("wide", 2 * Backup.REGIONS_AT_ONCE)));
    stage.world.runFor(Duration.ofSeconds(1));
    stage.stopLoad();
    assertThat(stage.cells(DATABASE, "wide")).isNotEmpty();
    stage.atCommit(
        () ->
            stage.isAt("backup", "copy")
                && stage.running("backup").step() instanceof Backup.Copy copy
                && copy.parts().size() == Backup.REGIONS_AT_ONCE,
        () -> stage.ask(new AdminRequest.SuspendProcedure(stage.running("backup").id(), true)));
    long id = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(((Backup.Copy) stage.running("backup").step()).parts())
        .hasSize(Backup.REGIONS_AT_ONCE);

    stage.await(stage.change(new SchemaChange.TruncateTable(DATABASE, "wide")));
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, false)));
    stage.settle();

    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    assertThat(stage.cells("copy", "wide")).isEmpty();
  }

  @Test
  void unfitFoldersAreRefusedAndLeaveNoTrace(@TempDir Path folder) throws IOException {
    String path = folder.toString();
    assertThat(failureOf(new Operation.Restore("copy", path, null))).contains("header is missing");
    assertThat(failureOf(new Operation.Backup(DATABASE, "relative"))).contains("must be absolute");
    stage.run(new Operation.Backup(DATABASE, path));
    assertThat(failureOf(new Operation.Backup(DATABASE, path))).contains("not empty");
    assertThat(failureOf(new Operation.Restore(DATABASE, path, null))).contains("already exists");

    try (Stream<Path> files = Files.walk(folder.resolve("data/regions"))) {
      Path object = files.filter(Files::isRegularFile).sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(object);
      bytes[0] ^= 1;
      Files.write(object, bytes);
    }
    assertThat(failureOf(new Operation.Restore("copy", path, null))).contains("is damaged");
    assertThat(stage.state().catalog().findDatabase("copy")).isNull();
    stage.settle();
  }

  private String failureOf(Operation operation) {
    return stage.run(operation).failure().message();
  }
}
