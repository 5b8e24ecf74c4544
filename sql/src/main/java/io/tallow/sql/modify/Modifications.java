package io.tallow.sql.modify;

import io.tallow.model.TableSchema;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs UPDATE, DELETE and upserts: it works out their effect, and has the cluster carry it out. */
public record Modifications(SqlLimits limits) {

  public CompletableFuture<Result> run(
      Context context, Modification statement, @Nullable String key) {
    Session session = context.session();
    session.setSafeToRepeat(true);
    var run = new ModificationRun(context, limits, statement, key);
    return Edits.untilSerialized(session, run::attempt);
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
