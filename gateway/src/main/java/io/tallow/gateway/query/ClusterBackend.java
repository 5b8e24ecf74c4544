package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.ingest.InsertEncoder;
import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.EarlyTicket;
import io.tallow.gateway.routing.LockLease;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Alert;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.StagedName;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.version.Feature;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.KeyedTry;
import io.tallow.sql.api.LockService;
import io.tallow.sql.api.NewIds;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SpillFile;
import io.tallow.sql.api.StagingLease;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.plan.Planner;
import io.tallow.wire.Author;
import io.tallow.wire.Token;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one client's statements from the catalog mirror and the router. */
final class ClusterBackend implements Backend {

  private final Backends shared;
  private final Router router;
  private final Principal principal;
  private final ScanWatcher watcher;
  private @Nullable RunningStatement statement;
  private boolean lasting;
  private List<String> recordedAs = List.of();

  /** These two belong to the connection, and all its statements share them. */
  private final LockLease lease;

  private final EarlyTicket ticket;

  ClusterBackend(Backends shared, Principal principal, ScanWatcher watcher) {
    this(
        shared,
        principal,
        watcher,
        new LockLease(shared.router, principal::hasToken),
        new EarlyTicket(shared.router));
  }

  private ClusterBackend(
      Backends shared,
      Principal principal,
      ScanWatcher watcher,
      LockLease lease,
      EarlyTicket ticket) {
    this.lease = lease;
    this.ticket = ticket;
    this.shared = shared;
    this.router = shared.router;
    this.principal = principal;
    this.watcher = watcher;
  }

  @Override
  public void begin(@Nullable String database, String text, Duration timeout) {
    var origin = new Origin(principal, database, text);
    statement = new RunningStatement(shared, origin, timeout);
    // Not the name that a tenant sent, since the limit would tell it of another's database.
    Database own = origin.database() == null ? null : database(origin.database());
    if (own != null) {
      statement.limitTo(own);
    }
    shared.statements.add(statement);
    lasting = true;
  }

  @Override
  public <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    return statement().step(work);
  }

  /** What a connection does between its statements must not stay stopped once it was shed. */
  RunningStatement statement() {
    if (statement == null || (!lasting && statement.job().isStopped())) {
      if (statement != null) {
        statement.close();
      }
      statement = new RunningStatement(shared, new Origin(principal, null, ""), Duration.ZERO);
    }
    return statement;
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

  /** A token that may only write does not find its database among the readable ones. */
  @Override
  public @Nullable Database database(long id) {
    String name = catalog().databaseNames().get(id);
    return name == null ? null : database(name);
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
        .filter(table -> !StagedName.is(table.name()))
        .sorted(Comparator.comparing(TableSchema::name))
        .toList();
  }

  @Override
  public Collection<Alert> alerts(Database database) {
    return catalog().alerts().byId().values().stream()
        .filter(alert -> alert.databaseId() == database.id())
        .toList();
  }

  private Map<String, TableView> tablesOf(Database database) {
    DatabaseView view = catalog().databases().get(database.name());
    return view == null || view.database().id() != database.id() ? Map.of() : view.tables();
  }

  @Override
  public boolean isOn(Feature feature) {
    return router.isOn(feature);
  }

  @Override
  public int regionCount(TableSchema table) {
    TableView view = router.mirror().table(table.id());
    return view == null ? 0 : view.routes().size();
  }

  @Override
  public CompletableFuture<?> refreshCatalog() {
    return statement().await(router.mirror().confirmed());
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    return scan(table, plan, null);
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(
      TableSchema table, ScanPlan plan, @Nullable ColumnUse use) {
    return new StatementScan(shared, statement(), table, plan, use, watcher).start();
  }

  @Override
  public void hold(long values) {
    statement().hold(values);
  }

  @Override
  public long mostHeld() {
    return statement().mostHeld();
  }

  @Override
  public SpillFile newSpillFile() {
    return statement().newSpillFile(shared.spills);
  }

  @Override
  public Reservation reserve(@Nullable String database) {
    return shared.resources.bodies().open(principal.tenant(database));
  }

  @Override
  public CompletableFuture<Boolean> cancel(long id) {
    // A statement that cancels all that it finds also finds itself.
    return id == statement().job().id()
        ? completedFuture(false)
        : statement().await(shared.statements.cancel(principal, id));
  }

  @Override
  public void keepCancellable() {
    statement().keepCancellable();
  }

  @Override
  public void interrupt() {
    if (statement().isCancellable()) {
      statement().interrupt(Session.cancelled());
    }
  }

  @Override
  public CompletableFuture<TallowException> interruption() {
    return statement().interruption();
  }

  @Override
  public Backend fork() {
    return new ClusterBackend(shared, principal, watcher, lease, ticket);
  }

  @Override
  public void close() {
    lasting = true;
    if (statement != null) {
      statement.close();
      shared.statements.remove(statement);
    }
  }

  @Override
  public CompletableFuture<?> write(TableSchema table, InsertedRows rows) {
    var goal =
        principal.isOfAlerts() || !rows.areMetered()
            ? InsertEncoder.Goal.RECORD
            : InsertEncoder.Goal.STORE;
    CompletableFuture<?> written = write(new InsertEncoder(table, rows, goal));
    // The commit that follows a long load within one request needs time of its own.
    return StagedName.is(table.name()) ? written.thenRun(statement()::noteWork) : written;
  }

  @Override
  public CompletableFuture<?> rehearse(TableSchema table, InsertedRows rows) {
    return write(new InsertEncoder(table, rows, InsertEncoder.Goal.REHEARSE));
  }

  @Override
  public CompletableFuture<?> admit(TableSchema table, InsertedRows rows) {
    return write(new InsertEncoder(table, rows, InsertEncoder.Goal.ADMIT));
  }

  private CompletableFuture<?> write(InsertEncoder rows) {
    TableSchema table = rows.planned();
    if (router.mirror().table(table.id()) == null) {
      return failedFuture(new StaleSchemaException());
    }
    Job job = statement().changing(Latencies.Kind.INSERT);
    // Cut short, it would be left in doubt, and no later try under its key could run.
    if (job.heldUpNanos() > Door.LONGEST_WAIT.toNanos()) {
      return failedFuture(
          new TallowException(
                  ErrorCode.UNAVAILABLE,
                  "the statement waited too long for its turn or for a coordinator to begin a write")
              .withoutEffect());
    }
    return rows.writeTo(shared.writer, job, databaseOf(table).name(), router.loop());
  }

  @Override
  public CompletableFuture<?> changeSchema(SchemaChange change, @Nullable String idempotencyKey) {

    if (!(change instanceof SchemaChange.StageTable)) {
      statement().committing();
    }
    Job job = statement().changing(Latencies.Kind.SCHEMA_CHANGE);
    if (change instanceof SchemaChange.Refusal && job.isStopped()) {
      // Its client still waits, and an earlier try under the key may have committed.
      Runnable requireClient =
          () -> {
            if (job.isClosed()) {
              job.check();
            }
          };
      return new ChangeDelivery(router, requireClient)
          .run(change, idempotencyKey, principal.token().databaseId(), author(), ticket);
    }
    var delivery = new ChangeDelivery(router, statement().patience(), job::check);
    Function<SchemaChange, CompletableFuture<?>> send =
        sent ->
            job.failOnStop(
                delivery.run(
                    sent, idempotencyKey, principal.token().databaseId(), author(), ticket));
    return change instanceof SchemaChange.Block block
        ? router.corrections().whileAwaited(job, block, send)
        : send.apply(change);
  }

  @Override
  public void noteProgress() {
    statement().noteProgress();
  }

  @Override
  public void expectSchemaChange() {
    ticket.ask();
  }

  @Override
  public void recordAs(List<String> statements) {
    recordedAs = statements;
  }

  @Override
  public NewIds newIds() {
    return shared.newIds;
  }

  private Author author() {
    Author author = Author.of(principal.token().name(), recordedAs, lease.holderId());
    return principal.token().databaseId() == Token.ALL_DATABASES
        ? author.withRightsToAllDatabases()
        : author;
  }

  @Override
  public LockService locks() {
    return new ClusterLocks(router, lease, principal, this::statement);
  }

  @Override
  public CompletableFuture<List<Long>> writeCounts(TableSchema table) {
    return statement().await(WriteCounts.of(router, table.id()));
  }

  @Override
  public StagingLease leaseStagedName(String database) {
    return new RenewedStagingLease(router, principal, database);
  }

  @Override
  public RowChanges rowChanges() {
    return new ClusterRowChanges(router, statement(), principal.token().databaseId(), author());
  }

  @Override
  public KeyedTry newTry(String database, String idempotencyKey) {
    return new CoordinatedTry(router, statement(), database, idempotencyKey);
  }

  @Override
  public CompletableFuture<SystemTable> systemTable(String name, ListingFilter filter) {
    return statement()
        .monitoring()
        .await(
            new SystemTables(router, principal, shared.statements)
                .read(name, filter, table -> scan(table, Planner.probe(table))));
  }

  @Override
  public long wallNanos() {
    return principal.isOfAlerts() ? router.checkedWallNanos() : router.presentNanos();
  }

  @Override
  public Expiry expiry(Duration undropWindow) {
    return router.expiry(undropWindow);
  }

  @Override
  public long nanoTime() {
    return router.loop().nanoTime();
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return statement().compute(work);
  }

  @Override
  public <T> CompletableFuture<T> parse(Supplier<T> work) {
    return statement().counted(compute(work));
  }

  private Catalog catalog() {
    return router.mirror().current();
  }
}
