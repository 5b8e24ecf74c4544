package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.AlterAction;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.StorageRequest.ApplyTables;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.node.CatalogReader;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The catalog is bounded in bytes, and travels in pages. */
final class CatalogSizeTest {
  private static final String GREEDY = "greedy";
  private static final String NEW_TABLE = "CREATE TABLE u%d (k INT PRIMARY KEY)";

  private final Stage stage = new Stage(1);

  CatalogSizeTest() {
    stage.await(
        stage.change(new SchemaChange.CreateDatabase(GREEDY, Database.Options.DEFAULT, false)));
  }

  @Test
  void aDatabaseThatFillsItsShareIsRefusedAndOthersAreNot() {
    join(Role.GATEWAY, 32 << 20);

    assertThatThrownBy(() -> makeWideTables(10))
        .hasMessageContaining("the catalog is full: this database's tables")
        .hasMessageContaining("limit 20");
    assertThatThrownBy(() -> change(new SchemaChange.EnsureTable(GREEDY, "new", wide())))
        .hasMessageContaining("the catalog is full");

    assertThat(stage.state().catalogCharges().total()).isBetween(1L << 20, 2L << 20);
    change(Stage.addColumn("fits"));
    stage.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PURGE TABLE t", "ALTER DATABASE greedy SET (undrop_window = 'none')"})
  void keptTruncationsLeaveRoomForPresentTablesAndCanBeFreed(String wayOut) {
    join(Role.GATEWAY, 2 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    assertThat(client.untilDecided(() -> client.write(GREEDY, "t,farm=a n=1i 1")).error())
        .isEmpty();

    String refusal = "";
    for (int kept = 0; kept < 200 && refusal.isEmpty(); kept++) {
      refusal = client.decide(GREEDY, "TRUNCATE t").error();
    }

    assertThat(client.untilDecided(() -> client.write(GREEDY, "u,farm=a n=1i 1")).error())
        .as("a write that makes a table")
        .isEmpty();
    assertThat(client.decide(GREEDY, "ALTER TABLE t ADD COLUMN more BIGINT").error()).isEmpty();
    assertThat(refusal).contains("the catalog is full", "PURGE TABLE", "undrop_window");
    assertThat(client.decide(GREEDY, "UNDROP TABLE t AS last").error()).isEmpty();

    assertThat(client.decide(GREEDY, wayOut).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(client.decide(GREEDY, "TRUNCATE t").error()).isEmpty();
  }

  @Test
  void reloadsInTransactionsAreNeverRefusedAndTheirOldestCopiesGiveWay() {
    join(Role.GATEWAY, 2 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    client.untilDecided(() -> client.write(GREEDY, "u,farm=a n=1i 1"));
    for (String statement :
        List.of(
            "CREATE TABLE t (k INT PRIMARY KEY)",
            "INSERT INTO t VALUES (-2)",
            "TRUNCATE t",
            "CREATE TABLE rare (k INT PRIMARY KEY)",
            "INSERT INTO rare VALUES (-1)",
            "BEGIN; DELETE FROM rare; COMMIT")) {
      assertThat(client.decide(GREEDY, statement).error()).isEmpty();
    }

    for (int count = 0; count < 200; count++) {
      String reload = "BEGIN; DELETE FROM t; INSERT INTO t VALUES (" + count + "); COMMIT";
      assertThat(client.decide(GREEDY, reload).error()).as("reload " + count).isEmpty();
    }

    assertThat(client.decide(GREEDY, "TRUNCATE u").error()).isEmpty();
    assertThat(undrop(client, "rare")).isEqualTo("-1");
    List<String> kept = new ArrayList<>();
    while (!kept.contains("-2") && kept.size() < 200) {
      kept.add(undrop(client, "t"));
    }
    assertThat(kept).startsWith("198", "197").endsWith("-2").hasSizeLessThan(100);
  }

  /** Gives the only value of the latest rows that were kept. */
  private static String undrop(TextClient client, String table) {
    assertThat(client.decide(GREEDY, "UNDROP TABLE " + table + " AS old").error()).isEmpty();
    Object value = client.decide(GREEDY, "SELECT k FROM old").rows().rows().getFirst().getFirst();
    assertThat(client.decide(GREEDY, "DROP TABLE old PURGE").error()).isEmpty();
    return value.toString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE u", NEW_TABLE})
  void aReloadCommitsWithoutItsCopyIfTheCatalogIsFull(String filler) {
    join(Role.GATEWAY, 2 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    client.decide(GREEDY, "CREATE TABLE u (k INT PRIMARY KEY)");
    client.decide(GREEDY, "CREATE TABLE t (k INT PRIMARY KEY)");
    client.decide(GREEDY, "INSERT INTO t VALUES (1)");
    fill(client, filler);
    long charged = stage.state().catalogCharges().total();

    String reload = "BEGIN; DELETE FROM t; INSERT INTO t VALUES (2); COMMIT";
    assertThat(client.decide(GREEDY, reload).error()).isEmpty();

    assertThat(client.decide(GREEDY, "SELECT k FROM t").rows().rows()).hasToString("[[2]]");
    assertThat(client.decide(GREEDY, "UNDROP TABLE t AS old").error()).contains("nothing is kept");
    assertThat(stage.state().catalogCharges().total()).isEqualTo(charged);
  }

  @Test
  void otherTablesReloadsDoNotPushOutATablesOnlyCopy() {
    join(Role.GATEWAY, 2 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    int tables = 20;
    for (int table = 0; table < tables; table++) {
      succeed(client, "CREATE TABLE t" + table + " (k INT PRIMARY KEY)");
      succeed(client, "INSERT INTO t" + table + " VALUES (7)");
    }

    for (int table = 0; table < tables; table++) {
      succeed(client, "BEGIN; DELETE FROM t" + table + "; COMMIT");
    }

    assertThat(undrop(client, "t0")).isEqualTo("7");
    assertThat(client.decide(GREEDY, "UNDROP TABLE t" + (tables - 1)).error())
        .contains("nothing is kept");
  }

  @Test
  void earlierCopiesGiveWayToANewOneInAFullCatalog() {
    TextClient client = reloaded(10);
    fill(client, NEW_TABLE);

    for (int count = 11; count <= 15; count++) {
      succeed(client, reload(count));
    }

    assertThat(undrop(client, "t")).isEqualTo("14");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN; DELETE FROM t; COMMIT", "TRUNCATE t"})
  void aReloadWithoutRoomForItsCopyIsRefusedIfUndropWouldGiveOlderRows(String emptying) {
    TextClient client = reloaded(0);
    succeed(client, emptying);
    succeed(client, "INSERT INTO t VALUES (1)");
    fill(client, NEW_TABLE);

    assertThat(client.decide(GREEDY, reload(2)).error()).contains("no room", "WHERE true");

    assertThat(client.decide(GREEDY, "SELECT k FROM t").rows().rows()).hasToString("[[1]]");
    assertThat(undrop(client, "t")).isEqualTo("0");
    succeed(client, reload(2));
  }

  @Test
  void amongKeptTablesThatFillTheirRoomACopyOnlyReplacesAnother() {
    TextClient client = reloaded(1);
    succeed(client, "CREATE TABLE u (k INT PRIMARY KEY)");
    fill(client, "TRUNCATE u");
    succeed(client, "INSERT INTO u VALUES (1)");

    succeed(client, reload(2));

    assertThat(client.decide(GREEDY, "BEGIN; DELETE FROM u; COMMIT").error()).contains("no room");
    assertThat(client.decide(GREEDY, "SELECT k FROM u").rows().rows()).hasToString("[[1]]");
    assertThat(undrop(client, "t")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "the new copy needs room before the commit can remove the old one",
      withExceptions = AssertionError.class)
  void aReloadIsNeverRefused() {
    TextClient client = reloaded(1);
    fill(client, NEW_TABLE);
    succeed(client, reload(2));
  }

  @Test
  @ExpectedToFail(
      value = "earlier copies give way only to staged tables",
      withExceptions = AssertionError.class)
  void earlierCopiesGiveWayToANewTable() {
    TextClient client = reloaded(10);
    fill(client, NEW_TABLE);
    assertThat(client.decide(GREEDY, "SELECT * FROM system.dropped_tables").rows().rows())
        .hasSize(1);
  }

  /** Table t held 0 at first, and then the number of each reload. */
  private TextClient reloaded(int times) {
    join(Role.GATEWAY, 2 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    succeed(client, "CREATE TABLE t (k INT PRIMARY KEY)");
    succeed(client, "INSERT INTO t VALUES (0)");
    IntStream.rangeClosed(1, times).forEach(count -> succeed(client, reload(count)));
    return client;
  }

  private static String reload(int value) {
    return "BEGIN; DELETE FROM t; INSERT INTO t VALUES (" + value + "); COMMIT";
  }

  private static void succeed(TextClient client, String statement) {
    assertThat(client.decide(GREEDY, statement).error()).as(statement).isEmpty();
  }

  private static void fill(TextClient client, String filler) {
    String refusal = "";
    for (int count = 0; count < 200 && refusal.isEmpty(); count++) {
      refusal = client.decide(GREEDY, filler.replace("%d", "" + count)).error();
    }
    assertThat(refusal).contains("the catalog is full");
  }

  @Test
  void aViewsComputedConstantsCount() {
    join(Role.GATEWAY, 32 << 20);
    var client = new TextClient(stage.world, stage.cluster);
    client.untilDecided(() -> client.write(GREEDY, "t,farm=a s=\"b\" 1"));
    String view =
        "CREATE MATERIALIZED VIEW %s AS SELECT date_bin('1 hour', time), count(*) FILTER (WHERE s = repeat('x', %d)) FROM t GROUP BY 1";

    assertThat(client.decide(GREEDY, view.formatted("huge", 1_000_000)).error())
        .contains("at most 524288 bytes");
    assertThat(client.decide(GREEDY, view.formatted("one", 500_000)).error()).isEmpty();
    assertThat(client.decide(GREEDY, view.formatted("two", 500_000)).error())
        .contains("the catalog is full");
    assertThat(client.decide(GREEDY, "DROP MATERIALIZED VIEW one").error()).isEmpty();
    assertThat(client.decide(GREEDY, view.formatted("two", 500_000)).error()).isEmpty();
  }

  @Test
  void aBlockCountsAllColumnsOfTheRowsThatItUpserts() {
    var client = new TextClient(stage.world, stage.cluster);
    String columns =
        IntStream.range(0, 300)
            .mapToObj(each -> ", c" + each + " BIGINT")
            .collect(Collectors.joining());
    assertThat(
            client.decide(GREEDY, "CREATE TABLE t (id BIGINT PRIMARY KEY" + columns + ")").error())
        .isEmpty();
    String block =
        "BEGIN; INSERT INTO t (id, c0) SELECT n, 1 FROM generate_series(1, %d) n ON CONFLICT DO NOTHING; COMMIT";

    assertThat(client.decide(GREEDY, block.formatted(2000)).error()).contains("a transaction");
    assertThat(client.decide(GREEDY, block.formatted(330)).error()).isEmpty();
  }

  @Test
  void aSplitNeedsRoomInTheCatalog() {
    long region = stage.state().regions().all().iterator().next().id();
    join(Role.GATEWAY, 8 * stage.state().catalogCharges().total());

    assertThat(stage.run(new Operation.SplitRegion(region)).failure())
        .asString()
        .contains("the catalog is full");
  }

  @Test
  void aCatalogFullOfDroppedTablesSaysHowToFreeThem() {
    join(Role.GATEWAY, 32 << 20);
    makeWideTables(4);
    for (int table = 0; table < 4; table++) {
      change(new SchemaChange.DropTable(GREEDY, "wide" + table, false, false, false));
    }

    assertThatThrownBy(() -> change(wideTable(4)))
        .hasMessageContainingAll("kept for UNDROP take 168", "PURGE TABLE", "undrop_window");
  }

  @Test
  void oneDatabaseLeavesRegionsForOthers() {
    List<Machine> nodes = stage.cluster.machines(Role.STORAGE);
    stage.cluster.mostRegions = 60;
    for (Machine node : nodes) {
      stage.killForAWhile(node, Duration.ofSeconds(1));
      stage.world.runFor(Duration.ofSeconds(5));
    }
    stage.settle();
    int room = 60 * (nodes.size() - 1) - stage.state().regions().all().size();

    assertThatThrownBy(() -> change(greedyTable("all", room)))
        .hasMessageContaining("one database's share");
    change(greedyTable("most", room - room / 4));
    assertThatThrownBy(() -> change(greedyTable("more", 1)))
        .hasMessageContaining("one database's share");
    change(Stage.createTable("polite", 4));
  }

  private static SchemaChange greedyTable(String name, int regions) {
    var columns = Stage.createTable(name, regions).columns();
    return new SchemaChange.CreateTable(GREEDY, name, columns, "farm", regions, 0, false);
  }

  @Test
  void aListingOfProceduresDoesNotRepeatHugeNames() {
    assertThatThrownBy(() -> change(greedyTable("x".repeat(100_000), 1)))
        .hasMessageContaining("too many characters");

    assertThat(stage.await(stage.ask(new AdminRequest.ListProcedures(GREEDY, 10))).procedures())
        .isNotEmpty()
        .allMatch(row -> row.target().length() < 5000);
  }

  @Test
  void aClusterPastItsLimitOnlyShrinks() {
    long before = stage.state().catalogCharges().total();
    makeWideTables(4);
    join(Role.GATEWAY, 1 << 20);

    assertThatThrownBy(() -> change(Stage.addColumn("more"))).hasMessageContaining("limit 131072");
    assertThatThrownBy(() -> change(new SchemaChange.TruncateTable(GREEDY, "wide0", false)))
        .hasMessageContaining("the catalog is full");
    change(new SchemaChange.TruncateTable(GREEDY, "wide0", true));
    var dropColumn = new AlterAction.DropColumn(wide().getLast().name(), false, false);
    change(new SchemaChange.AlterTable(GREEDY, "wide0", List.of(dropColumn), false));
    change(new SchemaChange.DropTable(GREEDY, "wide0", false, false, false));
    assertThat(new ClusterState(stage.state().image()).catalogCharges().total())
        .isEqualTo(stage.state().catalogCharges().total());
    change(new SchemaChange.PurgeTable(GREEDY, "wide0"));
    for (int table = 1; table < 4; table++) {
      change(new SchemaChange.DropTable(GREEDY, "wide" + table, false, false, true));
    }

    assertThat(stage.state().catalogCharges().total()).isEqualTo(before);
    change(Stage.addColumn("more"));
  }

  @Test
  void queuedChangesAreChargedTooAndADropStillGetsIn() {
    join(Role.COORDINATOR, 32 << 20);
    stage.hold("plan", true);
    IntStream.range(0, 10).forEach(table -> stage.change(wideTable(table)));
    stage.world.runFor(Duration.ofMillis(500));
    assertThat(stage.ledger().unfinished()).hasSizeBetween(1, 3);

    var dropped = stage.change(new SchemaChange.DropDatabase(GREEDY, false));
    stage.until("the drop is queued", () -> stage.running("drop_database") != null);
    stage.hold("plan", false);
    stage.await(dropped);
  }

  @Test
  void pagesShowOneMomentThroughChangesAndANewLeader() {
    makeWideTables(20);
    List<CatalogDelta> replies = new ArrayList<>();
    var request = new FetchCatalog(0, true, 0);

    CatalogDelta read =
        stage.await(
            CatalogReader.WHOLE.read(
                request,
                page -> {
                  if (replies.size() == 2) {
                    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
                  }
                  CompletableFuture<?> meanwhile =
                      stage.change(
                          new SchemaChange.DropTable(
                              GREEDY, "wide" + replies.size(), false, false, true));
                  return meanwhile
                      .thenCompose(_ -> stage.ask(page))
                      .whenComplete((reply, _) -> replies.add(reply));
                }));

    assertThat(replies)
        .hasSizeGreaterThan(4)
        .allMatch(page -> Layout.of(CatalogDelta.class).encode(page).totalBytes() < 2 << 20);
    // The new leader began again, after three drops.
    assertThat(read.tables()).hasSize(2 + 20 - 3).doesNotHaveDuplicates();
    assertThat(read.routes()).hasSize(7 + 20 - 3);
    assertThat(stage.await(stage.ask(request)).page()).as("for the last release").isNull();

    var gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    stage.killForAWhile(gateway, Duration.ZERO);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.cluster.router(gateway).mirror().current().databases().get(GREEDY).tables())
        .hasSize(20 - replies.size());
  }

  @Test
  void anOwnerIsSentAChangeTwiceAndOnlyAsADifferenceHoweverSlowTheLeader() {
    makeWideTables(1);
    stage.world.runFor(Duration.ofSeconds(3));
    long id =
        stage
            .state()
            .catalog()
            .findTable(stage.state().catalog().database(GREEDY).id(), "wide0")
            .id();
    List<Long> bytes = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof ApplyRegions orders
              && orders.specs().stream().anyMatch(spec -> spec.schema().id() == id)) {
            bytes.add(Layout.of(ApplyRegions.class).encode(orders).totalBytes());
          } else if (request instanceof ApplyTables orders) {
            bytes.add(Layout.of(ApplyTables.class).encode(orders).totalBytes());
          }
        });
    stage.consensus.delayCommits(Duration.ofMillis(200));

    var add = new AlterAction.AddColumn(Stage.field("more"), false);
    change(new SchemaChange.AlterTable(GREEDY, "wide0", List.of(add), false));

    assertThat(bytes).hasSize(2).allMatch(size -> size < 2000);
  }

  @ParameterizedTest(name = "the followers are cut off: {0}")
  @ValueSource(booleans = {false, true})
  void aLargeCatalogComesCompressedFromAFollowerOrElseFromTheLeader(boolean cutOff) {
    makeWideTables(20);
    Machine leader = stage.leader();
    Machine asker = stage.world.machine("asker");
    Environment environment = asker.boot();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.stream()
        .filter(each -> cutOff && !each.equals(leader))
        .forEach(follower -> stage.world.links().cutBothWays(asker.address(), follower.address()));
    Map<Address, Long> bytesSent = new HashMap<>();
    stage
        .world
        .links()
        .observeWith((node, _, reply, _) -> {
          if (reply instanceof CatalogDelta delta && delta.complete()) {
            bytesSent.merge(
                node, Layout.of(CatalogDelta.class).encode(delta).totalBytes(), Long::sum);
          }
        });
    CoordinatorClient client = clientOn(environment);

    CatalogDelta read =
        stage.await(
            CompletableFuture.completedFuture(new FetchCatalog(0, false, 0))
                .thenComposeAsync(
                    request -> CatalogReader.WHOLE.read(request, client, Stage.LIMIT),
                    environment.loop()));

    CatalogDelta whole = stage.cluster.committed().history().since(0);
    assertThat(read.tables()).isEqualTo(whole.tables());
    assertThat(read.routes()).isEqualTo(whole.routes());
    assertThat(bytesSent.containsKey(leader.address())).isEqualTo(cutOff);
    assertThat(bytesSent.values())
        .singleElement()
        .matches(bytes -> bytes < Layout.of(CatalogDelta.class).encode(whole).totalBytes() / 3);
  }

  @Test
  void aGatewayThatNeedsTokensFetchesALargeCatalogOnceAndNotFromTheLeader() {
    makeWideTables(20);
    Environment environment = stage.world.machine("asker").boot();
    List<Address> senders = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, _, reply, _) -> {
          if (reply instanceof CatalogDelta delta
              && delta.page() != null
              && delta.page().isLast()) {
            senders.add(node);
          }
        });
    var mirror = new CatalogMirror(environment.loop(), clientOn(environment));

    stage.await(
        CompletableFuture.runAsync(mirror::start, environment.loop())
            .thenRun(() -> new Authenticator(mirror, "root").start(environment.loop()))
            .thenCompose(_ -> mirror.confirmed()));

    assertThat(senders).singleElement().isNotEqualTo(stage.leader().address());
  }

  @ParameterizedTest(name = "readers that stop after a page: {0}")
  @ValueSource(ints = {0, 12})
  void manyGatewaysThatConfirmALargeCatalogAllGetIt(int quitters) {
    makeWideTables(20);
    List<CompletableFuture<CatalogDelta>> reads = new ArrayList<>();
    for (int reader = 0; reader < quitters + 24; reader++) {
      change(Stage.addColumn("before_" + reader));
      var request = new FetchCatalog(reader, true, 0);
      if (reader < quitters) {
        stage.ask(request.at(CatalogDelta.Page.FIRST));
      } else {
        reads.add(CatalogReader.WHOLE.read(request, this::askSlowly));
      }
    }

    stage.until("all have read it", () -> reads.stream().allMatch(CompletableFuture::isDone));
    for (int reader = 0; reader < reads.size(); reader++) {
      String column = "before_" + (quitters + reader);
      assertThat(reads.get(reader).join().tables())
          .filteredOn(table -> table.name().equals("fleet"))
          .singleElement()
          .matches(table -> table.columns().stream().anyMatch(each -> each.name().equals(column)));
    }
  }

  private CompletableFuture<CatalogDelta> askSlowly(FetchCatalog request) {
    var due = new CompletableFuture<CatalogDelta>();
    stage.world.schedule(
        CatalogDelta.Page.FIRST.equals(request.page()) ? Duration.ZERO : Duration.ofSeconds(2),
        () -> stage.ask(request).thenAccept(due::complete));
    return due;
  }

  private CoordinatorClient clientOn(Environment environment) {
    return new CoordinatorClient(
        environment.loop(),
        environment.network(),
        stage.cluster.machines(Role.COORDINATOR).stream().map(Machine::address).toList());
  }

  @Test
  void aSnapshotAndTheChargesForItSurviveChangesOfColumns() {
    makeWideTables(2);
    change(Stage.addColumn("pitch"));
    change(Stage.alter(new AlterAction.RenameColumn("power", "active_power")));
    change(Stage.alter(new AlterAction.DropColumn("status", false, false)));
    Committed.Snapshot snapshot = stage.cluster.committed().snapshot();

    var restored = new Committed(Committed.Snapshot.decode(snapshot.encode()));

    assertThat(restored.snapshot().cluster()).isEqualTo(snapshot.cluster());
    assertThat(restored.cluster().catalogCharges().total())
        .isEqualTo(stage.state().catalogCharges().total());
  }

  @Test
  void aChangeOfATableLogsNothingForEachRegion() {
    stage.stopLoad();
    change(Stage.createTable("many", 60));
    stage.world.runFor(Duration.ofSeconds(5));
    long before = stage.state().index();

    change(
        new SchemaChange.AlterTable(
            Stage.DATABASE,
            "many",
            List.of(new AlterAction.AddColumn(Stage.field("more"), false)),
            false));

    assertThat(stage.state().index() - before).isLessThan(30);
  }

  private void join(Role role, long heapBytes) {
    var node = new NodeIdentity("small", role, "small", stage.world.machine("small").address(), 1);
    stage.await(
        stage.ask(new CoordinatorRequest.Register(node, VersionRange.OF_THIS_BUILD, heapBytes)));
  }

  private void change(SchemaChange change) {
    stage.await(stage.change(change));
  }

  private void makeWideTables(int count) {
    IntStream.range(0, count).forEach(table -> change(wideTable(table)));
  }

  private static SchemaChange wideTable(int number) {
    return new SchemaChange.CreateTable(GREEDY, "wide" + number, wide(), null, 1, 0, false);
  }

  /** It is charged about 420 kB. */
  private static List<ColumnDefinition> wide() {
    var columns =
        new ArrayList<>(
            List.of(new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME)));
    IntStream.range(0, 200).forEach(field -> columns.add(Stage.field("x".repeat(1000) + field)));
    return columns;
  }
}
