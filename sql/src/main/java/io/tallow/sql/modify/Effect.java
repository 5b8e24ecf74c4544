package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a statement has been found to do, before it is done.
 *
 * @param correction null to empty the table
 * @param rows those that it reports besides the ones that the regions count
 * @param returned what RETURNING gives, under the {@code columns}
 * @param lastCheck must pass once the regions have fixed the rows to change
 * @param afterwards what the statement must do once the rows have changed
 * @param written the given rows that it stores, which count against the quotas
 */
record Effect(
    TableSchema table,
    @Nullable Correction correction,
    long rows,
    List<ResultColumn> columns,
    Page returned,
    @Nullable Supplier<CompletableFuture<?>> lastCheck,
    Supplier<CompletableFuture<?>> afterwards,
    @Nullable GivenRows written) {
  Effect(
      TableSchema table,
      @Nullable Correction correction,
      long rows,
      List<ResultColumn> columns,
      Page returned) {
    this(table, correction, rows, columns, returned, null, () -> completedFuture(table), null);
  }

  Effect followedBy(Supplier<CompletableFuture<?>> step) {
    return new Effect(table, correction, rows, columns, returned, lastCheck, step, written);
  }

  Effect checkedBy(Supplier<CompletableFuture<?>> check) {
    return new Effect(table, correction, rows, columns, returned, check, afterwards, written);
  }

  Effect basedOn(Correction.Basis basis) {
    Correction based = correction == null ? null : correction.basedOn(basis);
    return new Effect(table, based, rows, columns, returned, lastCheck, afterwards, written);
  }

  Effect writing(GivenRows given) {
    return new Effect(table, correction, rows, columns, returned, lastCheck, afterwards, given);
  }

  static Effect withoutReturning(TableSchema table, @Nullable Correction correction, long rows) {
    return new Effect(table, correction, rows, List.of(), new Page(List.of(), 0, true));
  }

  boolean changesNothing() {
    return correction instanceof Correction.Listed listed
        && listed.edits().isEmpty()
        && listed.expired().isEmpty();
  }

  CompletableFuture<RowChanges.Count> carryOut(Session session, @Nullable String key) {
    // A key must be spent even on nothing, or its repeat could find later rows.
    if (key == null && changesNothing()) {
      return completedFuture(new RowChanges.Count(rows, false));
    }
    UnaryOperator<RowChanges.Count> total =
        count -> new RowChanges.Count(count.rows() + rows, false);
    if (session.carries(table)) {
      return new CarriedEdits(session, table)
          .add((Correction.Listed) requireNonNull(correction), lastCheck)
          .thenApply(total);
    }
    return session
        .correctable(table)
        .thenCompose(target ->
            session.defers(table)
                ? session
                    .backend()
                    .rowChanges()
                    .correct(target, requireNonNull(correction), null)
                    .thenApply(total)
                : changesMoreThanItCounts(session).thenCompose(more -> atOnce(session, key, more)));
  }

  /** Only a transaction needs to know. */
  private CompletableFuture<Boolean> changesMoreThanItCounts(Session session) {
    return correction == null || session.transaction().state() == Transaction.State.IDLE
        ? completedFuture(false)
        : new UncountedChanges(session, table, correction).mayExist();
  }

  private CompletableFuture<RowChanges.Count> atOnce(
      Session session, @Nullable String key, boolean changesUncounted) {
    RowChanges changes = session.backend().rowChanges();
    return (correction == null
            ? changes.empty(table, rows, key)
            : changes.correct(table, correction, rows, key, lastCheck))
        .whenComplete((count, failure) -> {
          // A try that was rolled back runs again, and leaves no doubt.
          if (failure == null
              ? count.rows() > 0 || changesUncounted
              : TallowException.of(failure).code() != ErrorCode.SERIALIZATION_FAILURE) {
            session.transaction().noteChanges(1, failure);
          }
          session.setSafeToRepeat(key != null || !session.transaction().hasChanges());
        });
  }
}
