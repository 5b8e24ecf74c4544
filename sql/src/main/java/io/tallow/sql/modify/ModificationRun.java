package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Context;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.NamesUsed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One UPDATE, DELETE or upsert, with what it keeps from one attempt to the next. */
final class ModificationRun {
  private final Context context;
  private final Session session;
  private final SqlLimits limits;
  private final Modification statement;
  private final @Nullable String key;
  private final Admission admission = new Admission();

  /** That of the present attempt, if the statement needs several scans. */
  private @Nullable Isolation isolation;

  private int failedAttempts;
  private boolean hasLostSnapshot;

  /**
   * Whether the present attempt covers rows that a shorter TTL hides, and has had no effect yet.
   */
  private boolean reachesHiddenRows;

  private boolean sparesHiddenRows;

  ModificationRun(Context context, SqlLimits limits, Modification statement, @Nullable String key) {
    this.context = context;
    this.session = context.session();
    this.limits = limits;
    this.statement = statement;
    this.key = key;
  }

  /** The key comes first, since a repeat might by now find other rows, or no table. */
  CompletableFuture<Result> attempt() {
    return unlessRepeat(
            () -> {
              // The owners compare all that any other upsert reads.
              if (statement instanceof Modification.Update || judgesByOtherRows()) {
                session.backend().rowChanges().setReadsToChange(true);
              }
              // Other clients' blocks give the tables of its subqueries new versions all the time.
              return Replanning.run(
                  session,
                  this::bind,
                  judgesByOtherRows() ? Isolation::overtaken : Replanning::tableChanged);
            })
        .whenComplete((_, failure) -> {
          if (failure != null && !RowLocks.isReadTooEarly(failure)) {
            failedAttempts++;
            hasLostSnapshot = isolation != null && isolation.hasLostSnapshot();
          }
          endReading();
        })
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(unlessOfHiddenRow(failure)));
  }

  private Backend.Access access() {
    return statement instanceof Modification.Upsert ? Backend.Access.WRITE : Backend.Access.ADMIN;
  }

  private CompletableFuture<Result> unlessRepeat(Supplier<CompletableFuture<Result>> work) {
    String database = new Catalog(session).authorize(statement.table(), access());
    return key == null
        ? work.get()
        : session
            .backend()
            .rowChanges()
            .earlier(database, key)
            .thenCompose(rows ->
                rows.isPresent() ? completedFuture(countOnly(rows.getAsLong())) : work.get());
  }

  private Supplier<CompletableFuture<Result>> bind(Tables tables) {
    if (judgesByOtherRows()
        || (statement instanceof Modification.Update
            && session.backend().rowChanges().hasNeededPages())) {
      TableSchema table = tables.stored(statement.table(), access());
      tables.setFirstStep(read -> beginIsolation(table, read));
    }
    Supplier<CompletableFuture<Result>> work =
        switch (statement) {
          case Modification.Update update -> {
            Updates first = bindUpdate(tables, update);
            reachesHiddenRows = first.reachesHiddenRows();
            yield () ->
                first
                    .effect()
                    .thenCompose(effect ->
                        key == null ? completedFuture(effect) : first.tryOnHiddenRows(effect))
                    .thenCompose(effect -> finish(first, effect));
          }
          case Modification.Upsert upsert -> {
            var bound = new Upserts(context.again(), limits, tables, upsert);
            yield Replanning.confirmingRefusals(
                session, tables, () -> bound.run(key, effect -> finish(bound, effect)));
          }
        };
    tables.awaitFirstStep();
    if (!(statement instanceof Modification.Update update && update.assignments().isEmpty())) {
      session.transaction().block().noteCopyOf(tables.named());
    }
    // A statement that has made itself a block may have waited for its turn behind its own repeat.
    return session.transaction().defersDefinitions() ? () -> unlessRepeat(work) : work;
  }

  private Updates bindUpdate(Tables tables, Modification.Update update) {
    Updates bound = Updates.bind(context.again(), limits, tables, update);
    return sparesHiddenRows ? bound.sparingHiddenRows() : bound;
  }

  /** The error may be that of a row which the client cannot see, so it tries without those. */
  private Throwable unlessOfHiddenRow(Throwable failure) {
    if (sparesHiddenRows || !reachesHiddenRows || !Updates.isAboutValues(failure)) {
      return failure;
    }
    sparesHiddenRows = true;
    return Isolation.overtaken();
  }

  private boolean judgesByOtherRows() {
    boolean keepsStoredValues =
        statement instanceof Modification.Upsert upsert && Backfill.keepsStoredValues(upsert);
    return !keepsStoredValues && NamesUsed.has(statement, From.Table.class::isInstance);
  }

  private CompletableFuture<?> beginIsolation(TableSchema table, List<TableSchema> read) {
    endIsolation();
    // No other client can write to a table that the block has made or emptied.
    if (session.defers(table) && !session.carries(table)) {
      return completedFuture(table);
    }
    isolation = new Isolation(session, table, hasLostSnapshot);
    return judgesByOtherRows()
        ? isolation.begin(read, failedAttempts)
        : isolation.beginReading(read);
  }

  private void endReading() {
    endIsolation();
    session.backend().rowChanges().setReadsToChange(false);
  }

  private void endIsolation() {
    if (isolation != null) {
      isolation.close();
      isolation = null;
    }
  }

  private CompletableFuture<Boolean> readAgain(
      Isolation second, TableSchema table, Correction staged) {
    return Replanning.run(
        session,
        tables -> {
          tables.setFirstStep(second::beginReading);
          Reading later =
              switch (statement) {
                case Modification.Update update -> bindUpdate(tables, update);
                case Modification.Upsert upsert ->
                    new Upserts(context.again(), limits, tables, upsert);
              };
          tables.awaitFirstStep();
          return () ->
              later.table().id() == table.id() ? later.confirms(staged) : completedFuture(false);
        },
        Isolation::overtaken);
  }

  private CompletableFuture<Result> finish(Reading reading, Effect found) {
    Isolation present = isolation;
    if (present == null) {
      endReading();
    } else {
      present.endReading();
    }
    Effect effect =
        present == null || !judgesByOtherRows()
            ? found
            : present.guard(reading, found, staged -> readAgain(present, found.table(), staged));
    session.checkResult(effect.columns());
    String notice = reading.notice();
    return lock(effect)
        .thenCompose(_ -> admission.of(session, effect))
        .thenCompose(_ -> effect.carryOut(session, key))
        .thenCompose(count -> {
          endReading();
          reachesHiddenRows = false;
          return effect.afterwards().get().thenApply(_ -> resultOf(effect, count).with(notice));
        });
  }

  /** Locks concern the present rows, and not those of a snapshot. */
  private CompletableFuture<?> lock(Effect effect) {
    var locks = new RowLocks(session, effect.table());
    if (!locks.apply() || !(effect.correction() instanceof Correction.Listed listed)) {
      return completedFuture(effect);
    }
    Isolation present = isolation;
    if (present == null) {
      return locks.requireFor(listed);
    }
    present.setSnapshotRead(false);
    return locks.requireFor(listed).thenRun(() -> present.setSnapshotRead(true));
  }

  private Result resultOf(Effect effect, RowChanges.Count count) {
    if (key != null) {
      session.transaction().block().report(count.rows());
    }
    return count.isRepeat() || statement.returning().isEmpty()
        ? countOnly(count.rows())
        : new Result(
            statement.command(), effect.columns(), effect.returned(), Result.done("").rest());
  }

  private Result countOnly(long rows) {
    if (!statement.returning().isEmpty()) {
      throw new TallowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "an earlier try under this Idempotency-Key changed "
              + rows
              + " rows, which cannot be returned again");
    }
    return Result.done(statement.command() + " " + rows);
  }
}
