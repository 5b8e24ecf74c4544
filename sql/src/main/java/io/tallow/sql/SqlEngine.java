package io.tallow.sql;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Settings;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.InsertValues;
import io.tallow.sql.catalog.Listings;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.catalog.SchemaChanges;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements. One engine serves all of a gateway's threads; each session stays on one. No
 * method throws: futures fail, with a {@link TallowException} for anything foreseen.
 */
public final class SqlEngine {
  /** Longer text is parsed on another thread, so that it holds up no other client. */
  private static final int LONGEST_PARSED_IN_PLACE = 8192;

  private final Parser parser;
  private final Queries queries;

  public SqlEngine(SqlLimits limits) {
    this.parser = new Parser(limits);
    this.queries = new Queries(limits);
  }

  /** Loads the parser's classes, which would otherwise hold up the first query. Any thread may. */
  public void warmUp() {
    var _ =
        parser.parse(
            "SELECT a, max(b) FROM t WHERE c > now() - INTERVAL '1 hour' AND a IN ('x') GROUP BY 1 ORDER BY 2 LIMIT 1");
  }

  /**
   * Runs one statement. The future completes once the first page is in hand.
   *
   * @param idempotencyKey passed on with a schema change
   */
  public CompletableFuture<Result> execute(
      Session session, String sql, @Nullable String idempotencyKey) {
    return parse(session, sql)
        .thenCompose(statements -> {
          Statement statement = only(statements);
          if (statement instanceof SessionCommand.Empty) {
            throw Errors.syntax("the statement is empty");
          }
          return run(session, statement, List.of(), idempotencyKey);
        });
  }

  /** The statements of a text, at least one. They hold no state and can be run many times. */
  public CompletableFuture<List<Statement>> parse(Session session, String sql) {
    return sql.length() > LONGEST_PARSED_IN_PLACE
        ? session.backend().compute(() -> parser.parse(sql))
        : guarded(() -> CompletableFuture.completedFuture(parser.parse(sql)));
  }

  public static Statement only(List<Statement> statements) {
    if (statements.size() > 1) {
      throw Errors.syntax("only one statement can be sent at a time");
    }
    return statements.getFirst();
  }

  /** Runs a parsed statement, binding it afresh against the current schema. */
  public CompletableFuture<Result> execute(
      Session session, Statement statement, List<Argument> arguments) {
    return guarded(() -> run(session, statement, arguments, null));
  }

  /** The arguments give the types that the client has chosen, and no values. */
  public CompletableFuture<Description> describe(
      Session session, Statement statement, List<Argument> arguments) {
    return guarded(() -> {
      Context context = Context.describing(session, arguments);
      return switch (statement) {
        case Query query -> queries.describe(context, query);
        case Statement.Explain explain ->
            queries
                .describe(context, explain.query())
                .thenApply(query ->
                    new Description(query.parameters(), query.arrays(), Queries.PLAN_COLUMNS));
        case Statement.Insert insert -> describeInsert(context, insert);
        case Statement.Show _, SessionCommand.ShowSetting _ ->
            run(session, statement, List.of(), null)
                .thenApply(result -> context.description(result.columns()));
        case Definition _, SessionCommand _ ->
            CompletableFuture.completedFuture(context.description(List.of()));
      };
    });
  }

  private CompletableFuture<Result> run(
      Session session,
      Statement statement,
      List<Argument> arguments,
      @Nullable String idempotencyKey) {
    Context context = Context.running(session, arguments);
    return switch (statement) {
      case Query query -> queries.run(context, query);
      case Statement.Explain explain -> queries.explain(context, explain);
      case Statement.Insert insert -> insert(context, insert);
      case Statement.Show show -> new Listings(session).show(show).thenApply(Result::of);
      case Definition definition -> {
        session.noteChange();
        yield SchemaChanges.run(session, definition, idempotencyKey);
      }
      case SessionCommand command -> CompletableFuture.completedFuture(apply(session, command));
    };
  }

  private static CompletableFuture<Result> insert(Context context, Statement.Insert insert) {
    Session session = context.session();
    return Replanning.run(
        session,
        insert.table(),
        Backend.Access.WRITE,
        table -> {
          InsertValues rows = new InsertValues(context.again(), table, insert);
          session.noteChange();
          return () ->
              rows.writeTo(session.backend(), table)
                  .thenApply(_ -> Result.done("INSERT 0 " + rows.size()));
        });
  }

  private static CompletableFuture<Description> describeInsert(
      Context first, Statement.Insert insert) {
    return Replanning.run(
        first.session(),
        insert.table(),
        Backend.Access.WRITE,
        table -> {
          Context context = first.again();
          var _ = new InsertValues(context, table, insert);
          return Replanning.confirmed(first.session(), table, context.description(List.of()));
        });
  }

  private static Result apply(Session session, SessionCommand command) {
    Settings settings = session.settings();
    return switch (command) {
      case SessionCommand.Empty _ -> Result.done("");
      case SessionCommand.ShowSetting(String name) ->
          Result.of(SystemTable.ofText(name, List.of(settings.get(name))));
      case SessionCommand.Assign assign -> {
        settings.set(assign.setting(), assign.value());
        yield Result.done("SET");
      }
      case SessionCommand.ResetAll reset -> {
        settings.resetAll();
        yield Result.done(reset.andStatements() ? "DISCARD ALL" : "RESET");
      }
      case SessionCommand.Deallocate deallocate ->
          Result.done(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      case SessionCommand.Begin _ -> {
        session.begin();
        yield Result.done("BEGIN");
      }
      case SessionCommand.Commit _ -> {
        session.endTransaction();
        yield Result.done("COMMIT");
      }
      case SessionCommand.Rollback _ -> {
        if (session.endTransaction()) {
          throw new TallowException(
              ErrorCode.NOT_SUPPORTED,
              "ROLLBACK cannot undo the changes since BEGIN: each statement took effect as it ran");
        }
        yield Result.done("ROLLBACK");
      }
    };
  }

  private static <T> CompletableFuture<T> guarded(Supplier<CompletableFuture<T>> start) {
    return CompletableFuture.completedFuture(start).thenCompose(Supplier::get);
  }
}
