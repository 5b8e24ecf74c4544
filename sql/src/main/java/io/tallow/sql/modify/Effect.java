package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement has been found to do, before it is done.
 *
 * @param correction null to empty the table
 * @param rows those that it reports besides the ones that the regions count
 * @param returned what RETURNING gives, under the {@code columns}
 * @param lastCheck must pass once the regions have fixed the rows to change
 * @param afterwards what the statement must do once the rows have changed
 */
record Effect(
    TableSchema table,
    @Nullable Correction correction,
    long rows,
    List<ResultColumn> columns,
    Page returned,
    @Nullable Supplier<CompletableFuture<?>> lastCheck,
    Supplier<CompletableFuture<?>> afterwards) {
  Effect(
      TableSchema table,
      @Nullable Correction correction,
      long rows,
      List<ResultColumn> columns,
      Page returned) {
    this(table, correction, rows, columns, returned, null, () -> completedFuture(table));
  }

  Effect followedBy(Supplier<CompletableFuture<?>> step) {
    return new Effect(table, correction, rows, columns, returned, lastCheck, step);
  }

  Effect checkedBy(Supplier<CompletableFuture<?>> check) {
    return new Effect(table, correction, rows, columns, returned, check, afterwards);
  }

  static Effect withoutReturning(TableSchema table, @Nullable Correction correction, long rows) {
    return new Effect(table, correction, rows, List.of(), new Page(List.of(), 0, true));
  }

  boolean changesNothing() {
    return correction instanceof Correction.Listed listed
        && listed.edits().isEmpty()
        && listed.expired().isEmpty();
  }
}
