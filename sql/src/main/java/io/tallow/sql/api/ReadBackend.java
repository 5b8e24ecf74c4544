package io.tallow.sql.api;

import io.tallow.model.Alert;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.version.Feature;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a query needs of the cluster, as one client may see it: the catalog, scans, memory and time.
 * Nothing here changes anything.
 *
 * <p>Every call is made on the session's thread, and every future completes there. Failures are
 * {@link TallowException}s, or {@link StaleSchemaException}.
 */
public interface ReadBackend {
  /** The database with exactly this name in the gateway's copy of the catalog. */
  @Nullable Database database(String name);

  default @Nullable Database database(long id) {
    return databases().stream().filter(each -> each.id() == id).findAny().orElse(null);
  }

  /** The database may have been dropped since the statement looked the table up. */
  default Database databaseOf(TableSchema table) {
    Database database = database(table.databaseId());
    if (database == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_DATABASE, "the database of \"" + table.name() + "\" has been dropped");
    }
    return database;
  }

  /** The databases that the client may read. */
  Collection<Database> databases();

  /** The table with exactly this name. */
  @Nullable TableSchema table(Database database, String name);

  Collection<TableSchema> tables(Database database);

  default Collection<Alert> alerts(Database database) {
    return List.of();
  }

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

  /** Whether the cluster's version has the feature, as far as this gateway has heard. */
  default boolean isOn(Feature feature) {
    return true;
  }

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

  /** Says that one of a request's several statements has succeeded, so the next may wait anew. */
  default void noteProgress() {}

  /**
   * Reserves memory for this many values at once, or throws. The most that was asked for stays
   * reserved until {@link Backend#close}. Any thread may call it.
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

  /** Runs the work for one page of a result, in the statement's turns, memory and time. */
  default <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    return work.get();
  }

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

  /** Lets other requests use the session's thread, between two long steps that need it. */
  default CompletableFuture<?> nextTurn() {
    return compute(() -> this);
  }

  /** As {@link #compute}, for a statement that may yet turn out to be a repeat. */
  default <T> CompletableFuture<T> parse(Supplier<T> work) {
    return compute(work);
  }
}
