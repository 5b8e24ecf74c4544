package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Context;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs UPDATE, DELETE and upserts: it works out their effect, and has the cluster carry it out. */
public record Modifications(SqlLimits limits) {

  public CompletableFuture<Result> run(
      Context context, Modification statement, @Nullable String key) {
    Session session = context.session();
    session.setSafeToRepeat(true);
    var secondReading = new SecondReading();
    return Edits.untilSerialized(
        session,
        () ->
            earlier(session, statement, key)
                .thenCompose(rows ->
                    rows.isPresent()
                        ? completedFuture(countOnly(statement, rows.getAsLong()))
                        : attempt(context, statement, key, secondReading)));
  }

  /**
   * The parser takes some ON CONFLICT clauses for plain writes, which know only the primary key.
   * Gives such an INSERT as an upsert if its table has a unique index, and any other statement as
   * it is.
   */
  public static Statement withUniqueIndexes(Session session, Statement statement) {
    Into into =
        switch (statement) {
          case Statement.Insert insert -> insert.into();
          case Statement.InsertQuery insert -> insert.into();
          default -> null;
        };
    if (into == null || into.onConflict() == null) {
      return statement;
    }
    var catalog = new Catalog(session);
    Name name = into.table().name();
    TableSchema table = catalog.find(catalog.databaseName(into.table().qualifier()), name);
    if (table == null || table.uniqueIndexes().isEmpty()) {
      return statement;
    }
    var plain = new Into(into.table(), into.columns(), null);
    Statement insert =
        statement instanceof Statement.Insert listed
            ? new Statement.Insert(plain, listed.rows())
            : new Statement.InsertQuery(plain, ((Statement.InsertQuery) statement).query());
    return new Modification.Upsert(
        into.table(), name, insert, into.onConflict().spelledOut(name), List.of());
  }

  public CompletableFuture<Result> lock(Context context, Statement.LockingQuery query) {
    Session session = context.session();
    return Edits.untilSerialized(
        session,
        () ->
            Replanning.run(
                session, tables -> LockedReads.bind(context.again(), limits, tables, query)::run));
  }

  /** It comes first, since a repeat might by now find other rows, or no table. */
  private static CompletableFuture<OptionalLong> earlier(
      Session session, Modification statement, @Nullable String key) {
    Backend.Access access =
        statement instanceof Modification.Upsert ? Backend.Access.WRITE : Backend.Access.ADMIN;
    String database = new Catalog(session).authorize(statement.table(), access);
    return key == null
        ? completedFuture(OptionalLong.empty())
        : session.backend().rowChanges().earlier(database, key);
  }

  private CompletableFuture<Result> attempt(
      Context context, Modification statement, @Nullable String key, SecondReading secondReading) {
    Session session = context.session();
    return Replanning.run(
        session,
        tables -> {
          Supplier<CompletableFuture<Effect>> effect =
              switch (statement) {
                case Modification.Update update -> {
                  Updates first = Updates.bind(context.again(), limits, tables, update);
                  yield () -> secondReading.effectOf(first);
                }
                case Modification.Upsert upsert ->
                    new Upserts(context.again(), limits, tables, upsert)::effect;
              };
          if (!(statement instanceof Modification.Update update
              && update.assignments().isEmpty())) {
            session.transaction().block().noteCopyOf(tables.named());
          }
          return () ->
              effect
                  .get()
                  .thenCompose(found -> {
                    session.checkResult(found.columns());
                    return locked(session, found);
                  })
                  .thenCompose(found ->
                      carryOut(session, found, key)
                          .thenCompose(count ->
                              found
                                  .afterwards()
                                  .get()
                                  .thenApply(_ -> resultOf(statement, found, count))));
        });
  }

  private static CompletableFuture<Effect> locked(Session session, Effect effect) {
    var locks = new RowLocks(session, effect.table());
    return locks.apply() && effect.correction() instanceof Correction.Listed listed
        ? locks
            .requireForChange(Edits.keysOf(listed, session.carries(effect.table())))
            .thenApply(_ -> effect)
        : completedFuture(effect);
  }

  static CompletableFuture<RowChanges.Count> carryOut(
      Session session, Effect effect, @Nullable String key) {
    // A key must be spent even on nothing, or its repeat could find later rows.
    if (key == null && effect.changesNothing()) {
      return completedFuture(new RowChanges.Count(effect.rows(), false));
    }
    TableSchema table = effect.table();
    UnaryOperator<RowChanges.Count> total =
        count -> new RowChanges.Count(count.rows() + effect.rows(), false);
    if (session.carries(table)) {
      return new CarriedEdits(session, table)
          .add((Correction.Listed) requireNonNull(effect.correction()))
          .thenApply(total);
    }
    return session
        .correctable(table)
        .thenCompose(target ->
            session.defers(table)
                ? session
                    .backend()
                    .rowChanges()
                    .correct(target, requireNonNull(effect.correction()), null)
                    .thenApply(total)
                : atOnce(session, effect, key));
  }

  private static CompletableFuture<RowChanges.Count> atOnce(
      Session session, Effect effect, @Nullable String key) {
    RowChanges changes = session.backend().rowChanges();
    Correction correction = effect.correction();
    return (correction == null
            ? changes.empty(effect.table(), effect.rows(), key)
            : changes.correct(effect.table(), correction, effect.rows(), key, effect.lastCheck()))
        .whenComplete((count, failure) -> {
          boolean mayHaveChanged =
              (failure != null || count.rows() > 0)
                  && session.transaction().noteChanges(1, failure);
          session.setSafeToRepeat(key != null || !mayHaveChanged);
        });
  }

  private static Result resultOf(Modification statement, Effect effect, RowChanges.Count count) {
    return count.isRepeat() || statement.returning().isEmpty()
        ? countOnly(statement, count.rows())
        : new Result(
            statement.command(), effect.columns(), effect.returned(), Result.done("").rest());
  }

  private static Result countOnly(Modification statement, long rows) {
    if (!statement.returning().isEmpty()) {
      throw new TallowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "an earlier try under this Idempotency-Key changed "
              + rows
              + " rows, which cannot be returned again");
    }
    return Result.done(statement.command() + " " + rows);
  }

  public CompletableFuture<Description> describe(Context first, Modification statement) {
    return Replanning.run(
        first.session(),
        tables -> {
          Context context = first.again();
          List<ResultColumn> columns =
              switch (statement) {
                case Modification.Update update ->
                    Updates.bind(context, limits, tables, update)
                        .bound()
                        .returning()
                        .resultColumns();
                case Modification.Upsert upsert ->
                    new Upserts(context, limits, tables, upsert).returnedColumns();
              };
          return () -> tables.confirm(context.description(columns));
        });
  }
}
