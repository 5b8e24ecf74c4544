package io.tallow.sql.api;

import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.ListingFilter;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one client may see it. Every call is made on the session's thread, and every
 * future completes there. Failures are {@link TallowException}s, or {@link StaleSchemaException}.
 */
public interface Backend {
  /** What a statement needs to be allowed on a database. */
  enum Access {
    READ,
    WRITE,
    /** Changing its tables. */
    ADMIN,
    /** Creating, altering or dropping the database itself. */
    OWN
  }

  /** Throws FORBIDDEN unless the client has this access, whether or not the database exists. */
  void authorize(String database, Access access);

  /** The database with exactly this name in the gateway's copy of the catalog. */
  @Nullable Database database(String name);

  default @Nullable Database database(long id) {
    return databases().stream().filter(each -> each.id() == id).findAny().orElse(null);
  }

  /** The databases that the client may read. */
  Collection<Database> databases();

  /** The table with exactly this name. */
  @Nullable TableSchema table(Database database, String name);

  Collection<TableSchema> tables(Database database);

  /** The table's present version, or null if it has changed by more than new columns and limits. */
  default @Nullable TableSchema readingAlike(TableSchema old) {
    TableSchema now = presentVersionOf(old);
    return now != null && now.holds(old.version(), Reliance.BEGUN_READ, null) ? now : null;
  }

  /** Null if the table was dropped or renamed. */
  default @Nullable TableSchema presentVersionOf(TableSchema old) {
    Database database = database(old.databaseId());
    TableSchema now = database == null ? null : table(database, old.name());
    return now != null && now.id() == old.id() ? now : null;
  }

  int regionCount(TableSchema table);

  /**
   * Completes once the copy of the catalog is at least as new as the coordinator's was at the call.
   * It comes before any answer that no region has confirmed (S5).
   */
  CompletableFuture<?> refreshCatalog();

  /**
   * Runs the plan on each region that it touches, with one call per node, and retries through
   * failovers. The results are unmerged. At least one region must confirm the version.
   */
  CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan);

  /** The same, but it may go on across a change that spares the statement's columns (S6). */
  default CompletableFuture<List<ScanResult>> scan(
      TableSchema table, ScanPlan plan, @Nullable ColumnUse use) {
    return scan(table, plan);
  }

  /**
   * Writes rows whose types fit this version. If one's time or series is refused, none is stored.
   */
  CompletableFuture<?> write(TableSchema table, InsertedRows rows);

  /** Fails as {@link #write} would now for a row's time, size or series, and stores nothing. */
  default CompletableFuture<?> rehearse(TableSchema table, InsertedRows rows) {
    return CompletableFuture.completedFuture(rows);
  }

  /**
   * Does all that {@link #write} does but send the rows, which a correction or a block will store.
   * They count against the quotas, and their times are opened to writes.
   */
  default CompletableFuture<?> admit(TableSchema table, InsertedRows rows) {
    return rehearse(table, rows);
  }

  /** Completes once the change is applied everywhere, and this gateway's catalog shows it. */
  CompletableFuture<?> changeSchema(SchemaChange change, @Nullable String idempotencyKey);

  /**
   * Gives numbers that differ from an earlier call's if any client has changed the table's rows
   * since.
   */
  default CompletableFuture<List<Long>> writeCounts(TableSchema table) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** A new name for a staged table. A table of that name is kept until the lease is closed. */
  default StagingLease leaseStagedName(String database) {
    throw new UnsupportedOperationException("this cluster takes no blocks");
  }

  /** Says that one of a request's several statements has succeeded, so the next may wait anew. */
  default void noteProgress() {}

  /** Says that a single schema change will be sent as soon as it is bound. */
  default void expectSchemaChange() {}

  /** Gives the texts under which {@code system.changes} shows what this backend changes next. */
  default void recordAs(List<String> statements) {}

  default NewIds newIds() {
    throw new TallowException(ErrorCode.NOT_SUPPORTED, "ids cannot be made here");
  }

  default LockService locks() {
    throw new TallowException(ErrorCode.NOT_SUPPORTED, "locks cannot be taken here");
  }

  default RowChanges rowChanges() {
    throw new TallowException(ErrorCode.NOT_SUPPORTED, "stored rows cannot be changed here");
  }

  /** The record of one try at a statement that writes rows. */
  KeyedTry newTry(String database, String idempotencyKey);

  /**
   * What the client may see of {@code system.NAME}, perhaps without the rows that the filter
   * rejects. Fails with UNKNOWN_TABLE for other names.
   */
  CompletableFuture<SystemTable> systemTable(String name, ListingFilter filter);

  /**
   * Reserves memory for this many values at once, or throws. The most that was asked for stays
   * reserved until {@link #close}. Any thread may call it.
   */
  void hold(long values);

  /** The most that {@link #hold} could reserve if nothing else ran. */
  default long mostHeld() {
    return Long.MAX_VALUE;
  }

  /** Makes an empty file for the statement's rows. */
  default SpillFile newSpillFile() {
    throw new TallowException(ErrorCode.LIMIT_EXCEEDED, "the query's rows do not fit in memory");
  }

  /** A backend for one statement of the same client, which holds and is closed on its own. */
  Backend fork();

  /** Opens an account for what the client's connection holds, such as a message half read. */
  default Reservation reserve(@Nullable String database) {
    return new MemoryBudget("memory", Long.MAX_VALUE, ErrorCode.INTERNAL).open("");
  }

  /**
   * Stops a statement of {@code system.queries}. Gives false if the client may stop no such one.
   */
  default CompletableFuture<Boolean> cancel(long id) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Names the statement that this backend serves, for operators, and limits the time of its steps.
   *
   * @param timeout for all steps together, or zero for none
   */
  default void begin(@Nullable String database, String statement, Duration timeout) {}

  /** Lets {@link #cancel} stop the statement even after it has begun to write. */
  default void keepCancellable() {}

  /** Stops this backend's own statement, as {@link #cancel} would, unless it is too late. */
  default void interrupt() {}

  /**
   * Gives the reason if the statement is stopped from outside, as by a cancel or the end of its
   * token. Whoever keeps its rows must then drop them and {@link #close}.
   */
  default CompletableFuture<TallowException> interruption() {
    return new CompletableFuture<>();
  }

  /** Runs the work for one page of a result, in the statement's turns, memory and time. */
  default <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    return work.get();
  }

  /** Says that the client has gone. A statement that is still running fails soon after. */
  void close();

  /** Wall-clock nanoseconds since 1970. */
  long wallNanos();

  /** The time by which rows expire, which one host's wrong clock does not move. */
  default long expiryNanos() {
    return expiry(Duration.ZERO).nowNanos();
  }

  /** What has expired in a database with this undrop window. */
  default Expiry expiry(Duration undropWindow) {
    return Expiry.at(wallNanos(), undropWindow);
  }

  /** Whether a shorter TTL or a leap of time may be hiding rows that can come back. */
  default boolean mayHideRows(TableSchema table) {
    return expiryOf(table).withLeapAsCut(table).ttlCut() != null;
  }

  default Expiry expiryOf(TableSchema table) {
    Database database = database(table.databaseId());
    return expiry(database == null ? Duration.ZERO : database.options().undropWindow());
  }

  /** Monotonic time, for time limits. */
  long nanoTime();

  /** Runs heavy work on another thread. Only large sorts and aggregations come here. */
  <T> CompletableFuture<T> compute(Supplier<T> work);

  /** As {@link #compute}, for a statement that may yet turn out to be a repeat. */
  default <T> CompletableFuture<T> parse(Supplier<T> work) {
    return compute(work);
  }
}
