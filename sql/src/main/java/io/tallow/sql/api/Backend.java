package io.tallow.sql.api;

import io.tallow.model.ErrorCode;
import io.tallow.model.ListingFilter;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * All that one client may do with the cluster: reads, and also changes, locks and its statement.
 */
public interface Backend extends ReadBackend {
  /** A pass over more rows takes milliseconds, and several in one turn would hold up the node. */
  int FEW_ROWS = 5000;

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

  /**
   * Writes rows whose types fit this version. If one's time or series is refused, none is stored.
   */
  CompletableFuture<?> write(TableSchema table, InsertedRows rows);

  /** Gives a pass over many rows a turn of its own. */
  default CompletableFuture<?> beforePassOver(InsertedRows rows) {
    return rows.size() > FEW_ROWS ? nextTurn() : CompletableFuture.completedFuture(rows);
  }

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

  /** Says that the client has gone. A statement that is still running fails soon after. */
  void close();
}
