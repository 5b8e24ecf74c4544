package io.tallow.gateway.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.admission.FairBudget.Reservation;
import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.ingest.InsertEncoder;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import io.tallow.wire.Route;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one client's statements from the catalog mirror and the router. */
final class ClusterBackend implements Backend {
  private static final Duration PAUSE_WHEN_STALE = Duration.ofMillis(2);

  /** A value, its copy while it is sorted, and its encoded form. */
  private static final int BYTES_PER_VALUE = 32;

  private final Backends shared;
  private final Router router;
  private final Principal principal;
  private final String tenant;
  private final Executor workers;
  private final Reservation memory;

  ClusterBackend(Backends shared, Principal principal, String tenant) {
    this.shared = shared;
    this.router = shared.router;
    this.principal = principal;
    this.tenant = tenant;
    this.workers = shared.workers.of(tenant);
    this.memory = shared.memory.open(tenant);
  }

  @Override
  public void authorize(String database, Access access) {
    principal.require(database, access);
  }

  @Override
  public @Nullable Database database(String name) {
    DatabaseView view = catalog().databases().get(name);
    return view == null ? null : view.database();
  }

  @Override
  public Collection<Database> databases() {
    return catalog().databases().values().stream()
        .map(DatabaseView::database)
        .filter(database -> principal.may(database.name(), Access.READ))
        .sorted(Comparator.comparing(Database::name))
        .toList();
  }

  @Override
  public @Nullable TableSchema table(Database database, String name) {
    TableView view = tablesOf(database).get(name);
    return view == null ? null : view.schema();
  }

  @Override
  public Collection<TableSchema> tables(Database database) {
    return tablesOf(database).values().stream()
        .map(TableView::schema)
        .sorted(Comparator.comparing(TableSchema::name))
        .toList();
  }

  private Map<String, TableView> tablesOf(Database database) {
    DatabaseView view = catalog().databases().get(database.name());
    return view == null || view.database().id() != database.id() ? Map.of() : view.tables();
  }

  @Override
  public int regionCount(TableSchema table) {
    TableView view = router.mirror().table(table.id());
    return view == null ? 0 : view.routes().size();
  }

  @Override
  public CompletableFuture<?> refreshCatalog() {
    return router.mirror().confirmed();
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    return scan(table, plan, null);
  }

  /** {@code retrying} bounds the tries that follow a first refusal. */
  private CompletableFuture<List<ScanResult>> scan(
      TableSchema table, ScanPlan plan, @Nullable Deadline retrying) {
    TableView view = router.mirror().table(table.id());
    if (view == null || view.schema().version() != table.version()) {
      return failedFuture(new StaleSchemaException());
    }
    List<Route> touched = view.routesOf(plan.keyRanges(KeyRange.ALL));
    // Even an answer without rows needs one region's word for its version (S5).
    List<Route> regions = touched.isEmpty() ? List.of(view.routes().getFirst()) : touched;
    Reservation slot;
    try {
      slot = admitScan(databaseOf(table));
    } catch (TallowException full) {
      return failedFuture(full);
    }
    return router
        .scan(table, regions, plan, SqlLimits.DEFAULT.time())
        .whenComplete((_, _) -> slot.release())
        .thenCompose(results ->
            results.isPresent()
                ? completedFuture(held(results.get()))
                : rescan(
                    table,
                    plan,
                    retrying != null ? retrying : Deadline.after(router.loop(), Router.PATIENCE)));
  }

  private List<ScanResult> held(List<ScanResult> results) {
    hold(results.stream().mapToLong(ClusterBackend::valuesIn).sum());
    return results;
  }

  private static long valuesIn(ScanResult result) {
    return switch (result) {
      case ScanResult.Page page -> page.columns().stream().mapToLong(Vector::weight).sum();
      case ScanResult.Partial partial ->
          (long) partial.keyCount() * partial.keys().size()
              + partial.states().stream().mapToLong(state -> state.cells().length).sum();
    };
  }

  @Override
  public void hold(long values) {
    memory.growTo(values * BYTES_PER_VALUE);
  }

  @Override
  public Backend fork() {
    return new ClusterBackend(shared, principal, tenant);
  }

  @Override
  public void close() {
    memory.release();
  }

  /** After a split the version still stands, and the same plan goes to the new regions. */
  private CompletableFuture<List<ScanResult>> rescan(
      TableSchema table, ScanPlan plan, Deadline deadline) {
    if (deadline.hasPassed()) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the table's regions keep changing");
    }
    return router
        .loop()
        .sleep(PAUSE_WHEN_STALE)
        .thenCompose(_ -> router.mirror().confirmed())
        .thenCompose(_ -> scan(table, plan, deadline));
  }

  private Reservation admitScan(Database database) {
    int quota = database.options().maxConcurrentQueries();
    if (quota > 0 && shared.scans.heldBy(database.name()) >= quota) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "the database is at its quota of " + quota + " concurrent queries");
    }
    Reservation slot = shared.scans.open(database.name());
    slot.add(1);
    return slot;
  }

  @Override
  public CompletableFuture<?> write(TableSchema table, InsertedRows rows) {
    if (router.mirror().table(table.id()) == null) {
      return failedFuture(new StaleSchemaException());
    }
    return new InsertEncoder(table, rows)
        .writeTo(shared.writer, databaseOf(table).name(), router.loop());
  }

  private Database databaseOf(TableSchema table) {
    return catalog()
        .database(requireNonNull(catalog().databaseNames().get(table.databaseId())))
        .database();
  }

  @Override
  public CompletableFuture<?> changeSchema(SchemaChange change, @Nullable String idempotencyKey) {
    String key = idempotencyKey == null ? router.randomKey() : idempotencyKey;
    return router.changeSchema(change, key, Router.PATIENCE);
  }

  @Override
  public CompletableFuture<SystemTable> systemTable(String name) {
    return new SystemTables(router, principal).read(name);
  }

  @Override
  public long wallNanos() {
    return router.loop().wallNanos();
  }

  @Override
  public long nanoTime() {
    return router.loop().nanoTime();
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return router.loop().adopt(CompletableFuture.supplyAsync(work, workers));
  }

  private Catalog catalog() {
    return router.mirror().current();
  }
}
