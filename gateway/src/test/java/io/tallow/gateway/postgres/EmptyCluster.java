package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.KeyedTry;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A cluster without databases, in which every system table has five rows. */
final class EmptyCluster implements Backend {
  /** Those of its forks that are not closed. */
  final Set<EmptyCluster> running;

  final Reservation memory = new MemoryBudget("memory", 4 << 20, ErrorCode.OVERLOADED).open("");

  EmptyCluster() {
    this(new HashSet<>());
  }

  private EmptyCluster(Set<EmptyCluster> running) {
    this.running = running;
  }

  @Override
  public KeyedTry newTry(String database, String idempotencyKey) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<SystemTable> systemTable(String name, ListingFilter filter) {
    return completedFuture(SystemTable.ofText("number", List.of("1", "2", "3", "4", "5")));
  }

  @Override
  public void authorize(String database, Access access) {}

  @Override
  public Database database(String name) {
    return null;
  }

  @Override
  public Collection<Database> databases() {
    return List.of();
  }

  @Override
  public TableSchema table(Database database, String name) {
    return null;
  }

  @Override
  public Collection<TableSchema> tables(Database database) {
    return List.of();
  }

  @Override
  public int regionCount(TableSchema table) {
    return 0;
  }

  @Override
  public CompletableFuture<?> refreshCatalog() {
    return completedFuture(this);
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    throw new StaleSchemaException();
  }

  @Override
  public CompletableFuture<?> write(TableSchema table, InsertedRows rows) {
    throw new StaleSchemaException();
  }

  @Override
  public CompletableFuture<?> changeSchema(SchemaChange change, String idempotencyKey) {
    if (change.database().equals("slow")) {
      return new CompletableFuture<>();
    }
    throw change.database().equals("unanswered")
        ? new TallowException(ErrorCode.UNAVAILABLE, "no answer")
        : new TallowException(ErrorCode.FORBIDDEN, "this cluster stays empty");
  }

  @Override
  public Reservation reserve(String database) {
    return memory;
  }

  @Override
  public void hold(long values) {}

  @Override
  public Backend fork() {
    EmptyCluster fork = new EmptyCluster(running);
    running.add(fork);
    return fork;
  }

  @Override
  public void close() {
    running.remove(this);
  }

  @Override
  public long wallNanos() {
    return 0;
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Runnable::run);
  }
}
