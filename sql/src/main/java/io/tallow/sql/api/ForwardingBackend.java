package io.tallow.sql.api;

import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.Expiry;
import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.version.Feature;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes on every call that does not concern a table's definition or its rows. */
abstract class ForwardingBackend implements Backend {
  final Backend cluster;

  ForwardingBackend(Backend cluster) {
    this.cluster = cluster;
  }

  @Override
  public void authorize(String database, Access access) {
    cluster.authorize(database, access);
  }

  @Override
  public @Nullable Database database(String name) {
    return cluster.database(name);
  }

  @Override
  public @Nullable Database database(long id) {
    return cluster.database(id);
  }

  @Override
  public boolean isOn(Feature feature) {
    return cluster.isOn(feature);
  }

  @Override
  public Collection<Database> databases() {
    return cluster.databases();
  }

  @Override
  public Collection<Alert> alerts(Database database) {
    return cluster.alerts(database);
  }

  @Override
  public CompletableFuture<?> refreshCatalog() {
    return cluster.refreshCatalog();
  }

  @Override
  public StagingLease leaseStagedName(String database) {
    return cluster.leaseStagedName(database);
  }

  @Override
  public KeyedTry newTry(String database, String idempotencyKey) {
    return cluster.newTry(database, idempotencyKey);
  }

  @Override
  public CompletableFuture<SystemTable> systemTable(String name, ListingFilter filter) {
    return cluster.systemTable(name, filter);
  }

  @Override
  public void hold(long values) {
    cluster.hold(values);
  }

  @Override
  public long mostHeld() {
    return cluster.mostHeld();
  }

  @Override
  public SpillFile newSpillFile() {
    return cluster.newSpillFile();
  }

  @Override
  public Backend fork() {
    return cluster.fork();
  }

  @Override
  public Reservation reserve(@Nullable String database) {
    return cluster.reserve(database);
  }

  @Override
  public CompletableFuture<Boolean> cancel(long id) {
    return cluster.cancel(id);
  }

  @Override
  public void begin(@Nullable String database, String statement, Duration timeout) {
    cluster.begin(database, statement, timeout);
  }

  @Override
  public void keepCancellable() {
    cluster.keepCancellable();
  }

  @Override
  public void interrupt() {
    cluster.interrupt();
  }

  @Override
  public CompletableFuture<TallowException> interruption() {
    return cluster.interruption();
  }

  @Override
  public <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    return cluster.step(work);
  }

  @Override
  public void close() {
    cluster.close();
  }

  @Override
  public long wallNanos() {
    return cluster.wallNanos();
  }

  @Override
  public long expiryNanos() {
    return cluster.expiryNanos();
  }

  @Override
  public Expiry expiry(Duration undropWindow) {
    return cluster.expiry(undropWindow);
  }

  @Override
  public long nanoTime() {
    return cluster.nanoTime();
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return cluster.compute(work);
  }

  @Override
  public <T> CompletableFuture<T> parse(Supplier<T> work) {
    return cluster.parse(work);
  }

  @Override
  public CompletableFuture<?> changeSchema(SchemaChange change, @Nullable String idempotencyKey) {
    return cluster.changeSchema(change, idempotencyKey);
  }

  @Override
  public RowChanges rowChanges() {
    return cluster.rowChanges();
  }

  @Override
  public CompletableFuture<List<Long>> writeCounts(TableSchema table) {
    return cluster.writeCounts(table);
  }

  @Override
  public void noteProgress() {
    cluster.noteProgress();
  }

  @Override
  public void expectSchemaChange() {
    cluster.expectSchemaChange();
  }

  @Override
  public void recordAs(List<String> statements) {
    cluster.recordAs(statements);
  }

  @Override
  public LockService locks() {
    return cluster.locks();
  }

  @Override
  public NewIds newIds() {
    return cluster.newIds();
  }
}
