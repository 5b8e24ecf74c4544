package io.tallow.sql.api;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and updates stored rows. A failure with SERIALIZATION_FAILURE has changed nothing, and
 * the statement should be bound and run again.
 */
public interface RowChanges {
  /**
   * How many rows were changed.
   *
   * @param isRepeat whether an earlier try under the same key changed them
   */
  record Count(long rows, boolean isRepeat) {}

  /** Some tables' rows at one moment. See {@link Correction.Basis}. */
  interface Snapshot extends AutoCloseable {
    long id();

    /** Says whether the statement's scans of those tables read these rows, or the present ones. */
    void setRead(boolean isRead);

    /** A region's next owner may be of 0.5.0, which takes a snapshot for the present rows. */
    CompletableFuture<Boolean> hasSameOwners();

    @Override
    void close();
  }

  /**
   * Begins or ends an attempt's reading. Meanwhile the statement's scans see no other correction
   * half done, and can fail with SERIALIZATION_FAILURE.
   */
  void setReadsToChange(boolean reads);

  /**
   * Has all scans of this reading agree. Without a snapshot, any correction between them fails it.
   */
  void expectSeveralScans();

  /** Whether a reading has failed because it expected one scan, and needed a second page. */
  boolean hasNeededPages();

  /**
   * The tables that are read include the corrected one, which is null if no correction will rest on
   * the snapshot. Gives none if an owner cannot take part.
   */
  CompletableFuture<Optional<Snapshot>> snapshot(
      @Nullable TableSchema corrected, List<TableSchema> read);

  /** Gives the rows that a try under this key has changed, if one took effect. */
  CompletableFuture<OptionalLong> earlier(String database, String idempotencyKey);

  /** Completes once every later query sees the effect. */
  default CompletableFuture<Count> correct(
      TableSchema table, Correction correction, @Nullable String idempotencyKey) {
    return correct(table, correction, 0, idempotencyKey, null);
  }

  /**
   * The same for the last piece of a statement, whose count includes the earlier ones' rows.
   *
   * @param lastCheck runs once the rows to change are fixed. If it fails, none is changed.
   */
  CompletableFuture<Count> correct(
      TableSchema table,
      Correction correction,
      long earlierRows,
      @Nullable String idempotencyKey,
      @Nullable Supplier<CompletableFuture<?>> lastCheck);

  /** Deletes all rows so that UNDROP can bring them back, and reports them as so many. */
  CompletableFuture<Count> empty(TableSchema table, long rows, @Nullable String idempotencyKey);
}
