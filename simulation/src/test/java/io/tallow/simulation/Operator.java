package io.tallow.simulation;

import io.tallow.gateway.routing.Router;
import io.tallow.model.AlterAction;
import io.tallow.model.AlterAction.AddColumn;
import io.tallow.model.AlterAction.DropColumn;
import io.tallow.model.AlterAction.RenameColumn;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.Route;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Changes schemas, moves and splits regions and cancels procedures, and checks each outcome. */
final class Operator {
  private static final Duration LIMIT = Duration.ofSeconds(3);
  private static final List<String> DATABASES = List.of("north", "north", "north", "south");
  private static final int TABLE_NAMES = 3;

  private final World world;
  private final Invariant.Violations violations;
  private final CommittedCatalog catalog;
  private final SimulatedCluster cluster;
  private final Map<String, SchemaChange> unanswered = new LinkedHashMap<>();
  private final List<String> refusedColumns = new ArrayList<>();
  private final Set<String> drained = new TreeSet<>();
  private int changes;

  Operator(
      World world,
      Invariant.Violations violations,
      CommittedCatalog catalog,
      SimulatedCluster cluster) {
    this.world = world;
    this.violations = violations;
    this.catalog = catalog;
    this.cluster = cluster;
  }

  void createDatabases() {
    DATABASES.stream().distinct().forEach(name -> submit(createDatabase(name)));
  }

  void createTables() {
    for (int i = 0; i < TABLE_NAMES; i++) {
      submit(createTable("north", "table" + i));
    }
  }

  boolean isAnswered() {
    return unanswered.isEmpty();
  }

  /** Sends every unanswered change again under its key, to any gateway. */
  void resend() {
    List.copyOf(unanswered.keySet()).forEach(this::send);
  }

  void changeSchema() {
    String database = pick(DATABASES);
    String table = "table" + world.random().nextInt(TABLE_NAMES);
    String pair = "pair" + changes;
    submit(
        switch (world.random().nextInt(24)) {
          case 0 -> new SchemaChange.DropDatabase("south", true);
          case 1, 2 -> createDatabase(database);
          case 3 -> new SchemaChange.DropTable(database, table, false);
          case 4, 5 -> new SchemaChange.TruncateTable(database, table);
          case 6, 7, 8 -> createTable(database, table);
          case 9, 10 -> new SchemaChange.EnsureTable(database, table, columnsWith("extra"));
          case 11, 12 -> alter(database, table, new DropColumn("extra", false));
          case 13 -> alter(database, table, new RenameColumn("extra", "renamed" + changes));
          case 14 ->
              alter(
                  database,
                  table,
                  new AlterAction.RenameTable("table" + world.random().nextInt(TABLE_NAMES)));
          case 15 ->
              alter(
                  database, table, new AlterAction.SetTtl(Duration.ofDays(1L + changes).toNanos()));
          case 16, 17 ->
              alter(
                  database,
                  table,
                  add(pair + "a"),
                  new DropColumn("extra", false),
                  add(pair + "b"));
          default -> alter(database, table, add(pair + "a"), add(pair + "b"));
        });
  }

  void reshape() {
    List<Route> routes = catalog.routes();
    if (routes.isEmpty()) {
      return;
    }
    long regionId = pick(routes).regionId();
    switch (world.random().nextInt(12)) {
      case 0, 1 -> start(new Operation.SplitRegion(regionId));
      case 2 -> toggleDrain();
      case 3, 4, 5 -> cancelOne();
      default -> start(new Operation.MoveRegion(regionId, null));
    }
  }

  private void toggleDrain() {
    String host = cluster.drainableHost();
    start(
        drained.remove(host) || !drained.add(host)
            ? new Operation.Undrain(host)
            : new Operation.Drain(host));
  }

  private void start(Operation operation) {
    ask(new AdminRequest.StartOperation(operation, "operation" + changes++));
  }

  private void cancelOne() {
    ask(new AdminRequest.ListProcedures(null, 0))
        .thenAccept(report -> {
          if (!report.procedures().isEmpty()) {
            ask(new AdminRequest.CancelProcedure(pick(report.procedures()).id()));
          }
        });
  }

  <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    cluster.onAnyGateway(router -> router.ask(request, LIMIT).thenAccept(reply::complete));
    return reply;
  }

  /** For a check with a deadline, which must not be spent on gateways that were destroyed. */
  <R> CompletableFuture<R> askARunningGateway(CoordinatorRequest<R> request) {
    List<Machine> running =
        cluster.machines(Role.GATEWAY).stream().filter(Machine::isRunning).toList();
    Router router = running.isEmpty() ? null : cluster.router(pick(running));
    CompletableFuture<R> reply = new CompletableFuture<>();
    if (router != null) {
      router.loop().execute(() -> router.ask(request, LIMIT).thenAccept(reply::complete));
    }
    return reply;
  }

  /** Checks that pairs of columns came together, and that refused changes left no trace. */
  void checkCatalog() {
    catalog
        .everySchema()
        .forEach(schema -> {
          for (Column column : schema.columns()) {
            String name = column.name();
            String stem = name.replaceFirst(".$", "");
            violations.check(
                Invariant.ATOMIC_CHANGES,
                !name.startsWith("pair")
                    || (schema.column(stem + "a") != null
                        && schema.column(stem + "b") != null
                        && !refusedColumns.contains(name)),
                () -> name + " is in " + schema);
          }
        });
  }

  private void submit(SchemaChange change) {
    String key = "change" + changes++;
    unanswered.put(key, change);
    send(key);
  }

  private void send(String key) {
    SchemaChange change = unanswered.get(key);
    cluster.onAnyGateway(router ->
        router
            .changeSchema(change, key, LIMIT)
            .whenComplete((_, failure) -> answered(key, change, failure)));
  }

  private void answered(String key, SchemaChange change, Throwable failure) {
    ErrorCode code = failure == null ? null : TallowException.of(failure).code();
    if (code != null && code.isTemporary()) {
      return;
    }
    unanswered.remove(key);
    if (change instanceof SchemaChange.AlterTable alter
        && alter.actions().getFirst() instanceof AddColumn add) {
      String column = add.column().name();
      if (failure != null) {
        refusedColumns.add(column);
      }
      violations.check(
          Invariant.ATOMIC_CHANGES,
          failure != null
              || catalog.everySchema().anyMatch(schema -> schema.column(column) != null),
          () -> change + " was acknowledged, and is not in the catalog");
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private SchemaChange createTable(String database, String table) {
    return new SchemaChange.CreateTable(
        database, table, columnsWith("extra"), "farm", world.random().nextInt(1, 4), 0, false);
  }

  private static SchemaChange createDatabase(String name) {
    return new SchemaChange.CreateDatabase(
        name, new Database.Options(true, 0, 2, 0, 0, 0, 0, 0, null), true);
  }

  private static SchemaChange alter(String database, String table, AlterAction... actions) {
    return new SchemaChange.AlterTable(database, table, List.of(actions), false);
  }

  private static AddColumn add(String name) {
    return new AddColumn(field(name), false);
  }

  private static ColumnDefinition field(String name) {
    return new ColumnDefinition(name, ColumnType.BIGINT, ColumnRole.FIELD);
  }

  private static List<ColumnDefinition> columnsWith(String extraField) {
    return List.of(
        new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME),
        new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG),
        field("power"),
        field(extraField));
  }
}
