package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.AlterAction;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A simulated cluster for scripted faults. It starts with the tables {@code fleet} and {@code
 * other} in the database {@code north}, under writes and queries whose every answer is checked.
 */
final class Stage {
  static final String DATABASE = "north";

  /** How long the promises allow for a failover. */
  static final Duration LIMIT = Duration.ofSeconds(30);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  final World world;
  final IdealConsensus consensus;
  final SimulatedCluster cluster;
  final RowClient client;
  final Invariant.Violations violations;
  final StampChecks stamps;

  /** The node that owned the first region of {@code fleet} at the start, and another one. */
  final String firstOwner;

  final String bystander;
  private final CommittedCatalog catalog;
  private final List<BooleanSupplier> triggers = new ArrayList<>();
  private boolean loaded = true;
  private int longestGapMillis = 80;
  private int requests;

  Stage(long seed) {
    this(seed, null);
  }

  /** With a null flush age, the seed picks one. */
  Stage(long seed, Duration flushAge) {
    this(seed, flushAge, _ -> {});
  }

  Stage(long seed, Duration flushAge, Consumer<SimulatedCluster> beforeBoot) {
    world = new World(seed);
    violations = new Invariant.Violations(world);
    catalog = new CommittedCatalog(world, violations);
    consensus = new IdealConsensus(world, violations);
    cluster = new SimulatedCluster(world, consensus);
    if (flushAge != null) {
      cluster.setFlushAge(flushAge);
    }
    client = new RowClient(world, violations, new RowHistory(world, violations, catalog));
    stamps = new StampChecks(violations, cluster);
    cluster.watchLogs(stamps::logged);
    world.links().observeWith((_, request, reply, _) -> stamps.answered(request, reply));
    consensus.afterEachCommit(() -> {
      stamps.committed();
      catalog.apply(cluster.committedSince(catalog.index()));
      catalog.noteProcedures(cluster.committed());
      List.copyOf(triggers).stream()
          .filter(BooleanSupplier::getAsBoolean)
          .forEach(triggers::remove);
    });
    world.afterEachEvent(violations::throwFirst);
    RunLog.attach(world, error -> violations.report(Invariant.NO_INTERNAL_ERRORS, error));
    beforeBoot.accept(cluster);
    cluster.machines().forEach(cluster::bootIfDown);
    world.runFor(Duration.ofSeconds(2));
    await(change(new SchemaChange.CreateDatabase(DATABASE, Database.Options.DEFAULT, false)));
    await(change(createTable("fleet", 3)));
    await(change(createTable("other", 4)));
    firstOwner = ownerName(region());
    bystander = firstOwner.equals("storage-1") ? "storage-2" : "storage-1";
    load();
    world.runFor(Duration.ofMillis(300));
  }

  /** With true, the cell has a deputy although it is the only one. */
  static Stage withDeputy(long seed, boolean forced) {
    return new Stage(seed, null, cluster -> cluster.deputiesAlways |= forced);
  }

  /** One coordinator speaks no later version. */
  static Stage heldAtVersion(int version) {
    return heldAtVersion(version, 1);
  }

  static Stage heldAtVersion(int version, long seed) {
    return new Stage(
        seed,
        null,
        cluster ->
            cluster.install(
                cluster.machines(Role.COORDINATOR).getLast(), new VersionRange(5, version)));
  }

  /** Three more hosts, and a table with regions on all seven. */
  static Stage onSevenHosts(long seed) {
    return onSevenHosts(new Stage(seed));
  }

  static Stage onSevenHosts(Stage stage) {
    for (int host = 5; host <= 7; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.change(createTable("wide", 21)));
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.regionsOn("storage-5")).isPositive();
    return stage;
  }

  static SchemaChange.CreateTable createTable(String name, int regions) {
    List<ColumnDefinition> columns =
        List.of(
            new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME),
            new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG),
            field("power"),
            field("status"));
    return new SchemaChange.CreateTable(DATABASE, name, columns, "farm", regions, 0, false);
  }

  static ColumnDefinition field(String name) {
    return new ColumnDefinition(name, ColumnType.BIGINT, ColumnRole.FIELD);
  }

  static SchemaChange alter(AlterAction... actions) {
    return new SchemaChange.AlterTable(DATABASE, "fleet", List.of(actions), false);
  }

  static SchemaChange addColumn(String name) {
    return alter(new AlterAction.AddColumn(field(name), false));
  }

  ClusterState state() {
    return cluster.committed().cluster();
  }

  Ledger<Task> ledger() {
    return cluster.committed().ledger();
  }

  TableSchema schema(String table) {
    Database database = state().catalog().findDatabase(DATABASE);
    Table found = database == null ? null : state().catalog().findTable(database.id(), table);
    return found == null ? null : found.schema();
  }

  List<Region> regions(String table) {
    return state().regions().ofTable(schema(table).id());
  }

  /** The first region of {@code fleet}. */
  Region region() {
    return regions("fleet").getFirst();
  }

  Region now(Region region) {
    return state().regions().get(region.id());
  }

  String ownerName(Region region) {
    return state().leases().get(region.lease()).node().name();
  }

  Machine owner(Region region) {
    return world.machine(ownerName(region));
  }

  /** The name of each region's owner. */
  List<String> owners() {
    return state().regions().all().stream().map(this::ownerName).toList();
  }

  int regionsOn(String node) {
    return state().regions().countOwnedBy(state().node(node).lease());
  }

  List<Machine> gatewaysOff(String host) {
    return cluster.machines(Role.GATEWAY).stream()
        .filter(gateway -> !cluster.hostOf(gateway).equals(host))
        .toList();
  }

  Machine leader() {
    return world.machine(consensus.leaderName().orElseThrow());
  }

  /** The unfinished procedure of a type, or null. */
  Procedure<Task> running(String type) {
    return ledger().unfinished().stream()
        .filter(p -> p.type().equals(type))
        .findFirst()
        .orElse(null);
  }

  boolean isAt(String type, String step) {
    return running(type) != null && running(type).step().name().equals(step);
  }

  List<Result> results(String type) {
    return ledger().results().stream().filter(result -> result.type().equals(type)).toList();
  }

  /** Acts once, after the first entry that meets the condition and before anyone has applied it. */
  void atCommit(BooleanSupplier condition, Runnable action) {
    triggers.add(() -> {
      boolean due = condition.getAsBoolean();
      if (due) {
        action.run();
      }
      return due;
    });
  }

  /** Acts once, when an owner first reports that it has released a region. */
  void atRelease(Runnable action) {
    var acted = new AtomicBoolean();
    world
        .links()
        .observeWith((_, _, reply, _) -> {
          if (reply instanceof Applied applied
              && applied.regions().stream()
                  .anyMatch(status -> status.state() == RegionState.RELEASED)
              && !acted.getAndSet(true)) {
            action.run();
          }
        });
  }

  /** Restarts a lone coordinator from {@link IdealConsensus#rollBackLater}, and the disk nodes. */
  void acceptLoss(Machine coordinator, Runnable loseLaterEntries) throws IOException {
    acceptLoss(List.of(coordinator), loseLaterEntries);
  }

  void acceptLoss(List<Machine> coordinators, Runnable loseLaterEntries) throws IOException {
    List<Machine> disks = cluster.machines(Role.DISK).stream().filter(Machine::isRunning).toList();
    disks.forEach(Machine::kill);
    acceptLossBesideRunningDisks(coordinators, loseLaterEntries);
    disks.forEach(cluster::bootIfDown);
  }

  void acceptLossBesideRunningDisks(List<Machine> coordinators, Runnable loseLaterEntries)
      throws IOException {
    coordinators.forEach(Machine::kill);
    // The catalog goes back, which the usual checks would report.
    consensus.afterEachCommit(() -> {});
    loseLaterEntries.run();
    consensus.beginEra();
    for (Machine coordinator : coordinators) {
      coordinator.volume().create(Consensus.ACCEPT_LOSS).close();
      cluster.bootIfDown(coordinator);
    }
  }

  void killForAWhile(Machine machine, Duration time) {
    machine.kill();
    world.schedule(time, () -> cluster.bootIfDown(machine));
  }

  void cut(List<Machine> machines, Role from) {
    for (Machine one : machines) {
      cluster.machines(from).forEach(m -> world.links().cutBothWays(one.address(), m.address()));
    }
  }

  /** Loses what one host sends to another. */
  void cut(String from, String to) {
    for (Machine sender : cluster.onHost(from)) {
      cluster.onHost(to).forEach(m -> world.links().cut(sender.address(), m.address()));
    }
  }

  void hold(String step, boolean held) {
    await(ask(new AdminRequest.HoldStep(step, null, held)));
  }

  CompletableFuture<CoordinatorRequest.Changed> change(SchemaChange change) {
    return ask(new CoordinatorRequest.ChangeSchema(change, "request " + requests++));
  }

  CompletableFuture<Reports.Procedure> start(Operation operation) {
    return ask(new AdminRequest.StartOperation(operation, "request " + requests++));
  }

  /** Runs an operation to its end. */
  Result run(Operation operation) {
    long id = await(start(operation)).id();
    until(operation + " finishes", () -> ledger().result(id) != null);
    return ledger().result(id);
  }

  /** Sends a request through any gateway until it gets a final answer. */
  <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    CompletableFuture<R> outcome = new CompletableFuture<>();
    send(request, outcome);
    return outcome;
  }

  private <R> void send(CoordinatorRequest<R> request, CompletableFuture<R> outcome) {
    if (outcome.isDone()) {
      return;
    }
    world.schedule(PATIENCE, () -> send(request, outcome));
    cluster.onAnyGateway(router ->
        router
            .ask(request, PATIENCE)
            .whenComplete((reply, failure) -> {
              if (failure == null) {
                outcome.complete(reply);
              } else if (!TallowException.of(failure).code().isTemporary()) {
                outcome.completeExceptionally(failure);
              }
            }));
  }

  <T> T await(CompletableFuture<T> future) {
    return world.await(future);
  }

  void until(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, LIMIT))
        .as(() -> what + "; unfinished: " + ledger().unfinished())
        .isTrue();
  }

  void slowLoad(Duration longestGap) {
    longestGapMillis = (int) longestGap.toMillis();
  }

  void stopLoad() {
    loaded = false;
    world.runFor(Duration.ofSeconds(5));
  }

  /** Waits until no procedure is left and no trace of one, and checks every row of every table. */
  void settle() {
    until(
        "everything finishes",
        () ->
            ledger().unfinished().isEmpty()
                && state().regions().unconfirmed().isEmpty()
                && state().pendingTables().ids().isEmpty()
                && state().catalog().tables().stream()
                    .allMatch(table -> table.dropped() == null || table.dropped().parked()));
    for (Table table : state().catalog().tables()) {
      List<Region> regions = state().regions().ofTable(table.id());
      if (table.dropped() == null) {
        assertThat(regions).noneMatch(Region::hidden);
        assertThat(table.visible() && table.mark() == RegionSpec.Mark.NONE)
            .as("%s", table)
            .isTrue();
      } else {
        assertThat(regions)
            .allMatch(region ->
                region.hidden()
                    && region.lease() == Tenure.NO_OWNER
                    && region.contents().replay().isEmpty());
      }
    }
    awaitService();
  }

  /** Waits until every table of the database takes a write and answers a whole query. */
  void awaitService() {
    long deadline = world.nanoTime() + LIMIT.toNanos();
    for (TableSchema table : catalog.liveTables()) {
      while (isLoaded(table) && !serves(table.id())) {
        assertThat(world.nanoTime()).as("%s serves again", table.name()).isLessThan(deadline);
      }
    }
  }

  /** How long it takes until every table has taken a write and given a whole answer there. */
  Duration timeToServe(List<Machine> gateways) {
    long start = world.nanoTime();
    List<CompletableFuture<?>> served = new ArrayList<>();
    for (Machine gateway : gateways) {
      catalog.liveTables().stream()
          .filter(this::isLoaded)
          .forEach(table -> served.add(serve(cluster.router(gateway), table.name())));
    }
    until(
        "every table serves",
        CompletableFuture.allOf(served.toArray(CompletableFuture<?>[]::new))::isDone);
    return Duration.ofNanos(world.nanoTime() - start);
  }

  private CompletableFuture<Boolean> serve(Router router, String name) {
    TableView table = router.mirror().current().databases().get(DATABASE).tables().get(name);
    return CompletableFuture.completedFuture(table)
        .thenComposeAsync(
            _ ->
                client
                    .write(router, table)
                    .thenCombine(client.read(router, table, true), Boolean::logicalAnd),
            router.loop())
        .thenCompose(done -> done ? CompletableFuture.completedFuture(true) : serve(router, name));
  }

  /** The leader's report on a node. */
  Reports.Node report(String node) {
    return await(ask(new AdminRequest.ListNodes())).nodes().stream()
        .filter(row -> row.node().equals(node))
        .findFirst()
        .orElseThrow();
  }

  /** Every cell of a table, unchecked. */
  Map<RowHistory.Cell, Long> cells(String database, String table) {
    world.runFor(Duration.ofMillis(100));
    CompletableFuture<Optional<Map<RowHistory.Cell, Long>>> cells = new CompletableFuture<>();
    cluster.onAnyGateway(router -> {
      TableView view = router.mirror().current().databases().get(database).tables().get(table);
      client.scan(router, view, null).thenAccept(cells::complete);
    });
    return await(cells).orElseThrow();
  }

  private boolean isLoaded(TableSchema table) {
    Database database = state().catalog().findDatabase(table.databaseId());
    return database != null && database.name().equals(DATABASE);
  }

  private boolean serves(long tableId) {
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    onTables((router, table) -> {
      if (table.schema().id() == tableId) {
        client
            .write(router, table)
            .thenCompose(wrote -> client.read(router, table, true).thenApply(read -> wrote && read))
            .thenAccept(served::complete);
      }
    });
    world.runUntil(served::isDone, PATIENCE);
    return served.getNow(false);
  }

  private void load() {
    if (loaded) {
      onTables(client::write);
      onTables((router, table) -> client.read(router, table, world.random().nextBoolean()));
      world.schedule(Duration.ofMillis(world.random().nextInt(1, longestGapMillis)), this::load);
    }
  }

  private void onTables(BiConsumer<Router, TableView> action) {
    cluster.onAnyGateway(router -> {
      var database = router.mirror().current().databases().get(DATABASE);
      if (database != null) {
        new TreeMap<>(database.tables())
            .values().stream()
                .filter(table -> !table.schema().isView())
                .forEach(table -> action.accept(router, table));
      }
    });
  }
}
