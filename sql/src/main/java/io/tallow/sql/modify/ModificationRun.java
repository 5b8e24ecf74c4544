package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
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
import io.tallow.sql.syntax.Modification;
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
  private final SecondReading secondReading = new SecondReading();
  private final Admission admission = new Admission();

  ModificationRun(Context context, SqlLimits limits, Modification statement, @Nullable String key) {
    this.context = context;
    this.session = context.session();
    this.limits = limits;
    this.statement = statement;
    this.key = key;
  }

  /** The key comes first, since a repeat might by now find other rows, or no table. */
  CompletableFuture<Result> attempt() {
    return unlessRepeat(() -> Replanning.run(session, this::bind));
  }

  private CompletableFuture<Result> unlessRepeat(Supplier<CompletableFuture<Result>> work) {
    Backend.Access access =
        statement instanceof Modification.Upsert ? Backend.Access.WRITE : Backend.Access.ADMIN;
    String database = new Catalog(session).authorize(statement.table(), access);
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
    Supplier<CompletableFuture<Result>> work =
        switch (statement) {
          case Modification.Update update -> {
            Updates first = Updates.bind(context.again(), limits, tables, update);
            yield () -> secondReading.effectOf(first).thenCompose(this::finish);
          }
          case Modification.Upsert upsert -> {
            var bound = new Upserts(context.again(), limits, tables, upsert);
            yield Replanning.confirmingRefusals(
                session, tables, () -> bound.run(key, this::finish));
          }
        };
    if (!(statement instanceof Modification.Update update && update.assignments().isEmpty())) {
      session.transaction().block().noteCopyOf(tables.named());
    }
    // A statement that has made itself a block may have waited for its turn behind its own repeat.
    return session.transaction().defersDefinitions() ? () -> unlessRepeat(work) : work;
  }

  private CompletableFuture<Result> finish(Effect effect) {
    session.checkResult(effect.columns());
    return lock(effect)
        .thenCompose(_ -> admission.of(session, effect))
        .thenCompose(_ -> effect.carryOut(session, key))
        .thenCompose(count -> effect.afterwards().get().thenApply(_ -> resultOf(effect, count)));
  }

  private CompletableFuture<?> lock(Effect effect) {
    var locks = new RowLocks(session, effect.table());
    return locks.apply() && effect.correction() instanceof Correction.Listed listed
        ? locks.requireFor(listed)
        : completedFuture(effect);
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
