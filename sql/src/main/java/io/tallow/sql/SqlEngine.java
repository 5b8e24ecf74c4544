package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Block;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.InsertValues;
import io.tallow.sql.bind.OlderViews;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.bind.ViewBinder;
import io.tallow.sql.catalog.BoundView;
import io.tallow.sql.catalog.Listings;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.catalog.SchemaChanges;
import io.tallow.sql.micros.CopiedTimes;
import io.tallow.sql.modify.Modifications;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.QueryText;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.template.Templates;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
  private final Templates templates;
  private final Queries queries;
  private final Modifications modifications;

  public SqlEngine(SqlLimits limits) {
    this.parser = new Parser(limits);
    this.modifications = new Modifications(limits);
    this.templates = new Templates(limits, parser);
    this.queries = new Queries(limits, templates);
  }

  /** Loads the parser's classes, which would otherwise hold up the first query. Any thread may. */
  public void warmUp() {
    var _ =
        parser.parse(
            "SELECT a, max(b) FROM t WHERE c > now() - INTERVAL '1 hour' AND a IN ('x') GROUP BY 1 ORDER BY 2 LIMIT 1");
  }

  /**
   * Runs one statement, or several as a block. The future completes once the first page is in hand.
   *
   * @param idempotencyKey makes a schema change or an INSERT take effect once
   */
  public CompletableFuture<Result> execute(
      Session session, String sql, @Nullable String idempotencyKey) {
    return execute(session, sql, List.of(), idempotencyKey);
  }

  /** The same, with the values of its parameters. */
  public CompletableFuture<Result> execute(
      Session session, String sql, List<Argument> arguments, @Nullable String idempotencyKey) {
    session.setText(sql);
    CompletableFuture<Result> result = executeText(session, sql, arguments, idempotencyKey);
    Transaction transaction = session.transaction();

    return result
        .handle((_, _) -> {
          if (transaction.state() == Transaction.State.IDLE) {
            transaction.abandon();
          }
          return transaction.locks().released().thenCompose(_ -> result);
        })
        .thenCompose(ended -> ended);
  }

  private CompletableFuture<Result> executeText(
      Session session, String sql, List<Argument> arguments, @Nullable String idempotencyKey) {
    return parse(session, sql)
        .thenCompose(statements -> {
          if (statements.size() > 1
              || (statements.getFirst() instanceof Definition only && only.needsBlock())) {
            List<Argument> given = statements.size() > 1 ? List.of() : arguments;
            return new RequestBlock(session, each -> run(session, each, given, null))
                .run(statements, idempotencyKey);
          }
          Statement statement = statements.getFirst();
          if (statement instanceof SessionCommand.Empty) {
            throw Errors.syntax("the statement is empty");
          }
          return runOnce(session, statement, arguments, idempotencyKey);
        });
  }

  /** A plain INSERT holds its key while it runs. Any other statement gives it to its procedure. */
  private CompletableFuture<Result> runOnce(
      Session session, Statement statement, List<Argument> arguments, @Nullable String key) {
    Supplier<CompletableFuture<Result>> write =
        () -> runAndCommit(session, statement, arguments, null);
    return switch (statement) {
      case Statement.Insert insert -> new Repeats(session, insert, write).run(insert.table(), key);
      case Statement.InsertQuery insert ->
          new Repeats(session, insert, write).run(insert.into().table(), key);
      default -> {
        session.setSafeToRepeat(!(statement instanceof Definition) || key != null);
        yield runAndCommit(session, statement, arguments, key);
      }
    };
  }

  /** A write to a table with a serial column or a unique index makes itself a block. */
  private CompletableFuture<Result> runAndCommit(
      Session session, Statement statement, List<Argument> arguments, @Nullable String key) {
    Transaction transaction = session.transaction();
    return run(session, statement, arguments, key)
        .thenCompose(result -> {
          if (transaction.state() != Transaction.State.IDLE || transaction.block().isEmpty()) {
            return completedFuture(result);
          }
          session.setSafeToRepeat(key != null);
          return transaction.commitBlock(session.backend(), key).thenApply(_ -> result);
        });
  }

  /** Opens a session's tables to a language that makes its own plans. */
  public Reads reads(Session session) {
    return new Reads(queries, session);
  }

  /** The statements of a text, at least one. They hold no state and can be run many times. */
  public CompletableFuture<List<Statement>> parse(Session session, String sql) {
    QueryText text = templates.cut(sql);
    if (text != null && templates.knows(text)) {
      return completedFuture(List.of(Query.unparsed(text)));
    }
    Supplier<List<Statement>> parsing = () -> text == null ? parser.parse(sql) : parser.parse(text);
    return sql.length() > LONGEST_PARSED_IN_PLACE
        ? session.backend().parse(parsing)
        : guarded(() -> completedFuture(parsing.get()));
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

  /**
   * Runs the query of an INSERT and stores nothing, so that its row can join a batch. Gives nothing
   * if there is not just one row, or if the query reads a table for which earlier rows are waiting.
   */
  public CompletableFuture<Optional<ListedRows>> asValues(
      Session session,
      Statement.InsertQuery insert,
      List<Argument> arguments,
      long now,
      Predicate<TableSchema> awaitsRows) {
    return guarded(() -> {
      session.transaction().admit(insert);
      return queries.asValues(Context.running(session, arguments, now), insert, awaitsRows);
    });
  }

  /**
   * Fails if the INSERT would fail now, and stores no row. If it reads tables for which earlier
   * rows are waiting, it gives those, and fails only for what is wrong whatever they hold.
   */
  public CompletableFuture<List<TableSchema>> check(
      Session session,
      Statement.InsertQuery insert,
      List<Argument> arguments,
      long now,
      Predicate<TableSchema> awaitsRows) {
    return guarded(
        () -> queries.check(Context.running(session, arguments, now), insert, awaitsRows));
  }

  /** Runs an INSERT that has waited in a batch since {@code now}. */
  public CompletableFuture<Result> insert(
      Session session, Statement.InsertQuery insert, List<Argument> arguments, long now) {
    return guarded(() -> {
      session.transaction().admit(insert);
      return queries.insert(Context.running(session, arguments, now), insert);
    });
  }

  /** Begins a COPY FROM, whose rows the connection then adds. */
  public CompletableFuture<Load> beginCopy(Session session, Statement.CopyIn copy) {
    Into into = copy.into();
    return guarded(() -> {
      session.transaction().admit(copy);
      return Replanning.run(
              session,
              into.table(),
              Backend.Access.WRITE,
              table -> {
                Targets targets =
                    new Targets(table, into, Integer.MAX_VALUE, Context.clock(session));
                return Replanning.confirmed(session, table, targets.use(), targets);
              })
          .thenCompose(targets ->
              beforeEarlyReply(session)
                  .thenApply(_ -> new Load(session, into.table(), targets, List.of())));
    });
  }

  /** The arguments give the types that the client has chosen, and no values. */
  public CompletableFuture<Description> describe(
      Session session, Statement statement, List<Argument> arguments) {
    return guarded(() -> {
      session.transaction().requireUsableFor(statement);
      Context context = Context.describing(session, arguments);
      return switch (Modifications.withUniqueIndexes(session, statement)) {
        case Query query -> describe(context, query);
        case Statement.Explain explain ->
            queries
                .describe(context, explain.query())
                .thenApply(query -> query.with(Queries.PLAN_COLUMNS));
        case Statement.Insert insert -> describeInsert(context, insert);
        case Statement.InsertQuery insert ->
            queries.describe(context, insert).thenApply(Description::withoutRows);
        case Modification change -> modifications.describe(context, change);
        case Statement.LockingQuery locking -> describe(context, locking.query());
        case SessionCommand.Declare declare ->
            describe(context, declare.query()).thenApply(Description::withoutRows);
        case Statement.Show _, SessionCommand.ShowSetting _ ->
            run(session, statement, List.of(), null)
                .thenApply(result -> context.description(result.columns()));
        case Definition _,
            SessionCommand _,
            Statement.CopyIn _,
            Statement.CopyOut _,
            Statement.Upkeep _ ->
            CompletableFuture.completedFuture(context.description(List.of()));
      };
    });
  }

  private CompletableFuture<Description> describe(Context context, Query query) {
    SideEffects calls = SideEffects.of(query);
    return calls == null
        ? queries.describe(context, query)
        : queries
            .describe(context, calls.ofArguments())
            .thenApply(ids -> ids.with(calls.columns(ids.columns())));
  }

  private CompletableFuture<Result> run(Context context, Query query) {
    SideEffects calls = SideEffects.of(query);
    return calls == null
        ? queries.run(context, query)
        : queries
            .run(context, calls.ofArguments())
            .thenCompose(ids -> calls.run(context.session(), ids));
  }

  private CompletableFuture<Result> run(
      Session session,
      Statement statement,
      List<Argument> arguments,
      @Nullable String idempotencyKey) {
    session.transaction().admit(statement);
    return statement instanceof SessionCommand.Begin && !session.transaction().block().isEmpty()
        ? beforeEarlyReply(session)
            .thenCompose(_ -> dispatch(session, statement, arguments, idempotencyKey))
        : dispatch(session, statement, arguments, idempotencyKey);
  }

  /** A client that has heard of a TRUNCATE may write rows, which its commit must not remove. */
  private static CompletableFuture<?> beforeEarlyReply(Session session) {
    Transaction transaction = session.transaction();
    return transaction.state() != Transaction.State.IDLE || transaction.block().isEmpty()
        ? completedFuture(session)
        : transaction.block().watchRemovedRows(session.backend());
  }

  private CompletableFuture<Result> dispatch(
      Session session,
      Statement statement,
      List<Argument> arguments,
      @Nullable String idempotencyKey) {
    return switch (Modifications.withUniqueIndexes(session, statement)) {
      case Query query -> {
        long now = session.clock() == null ? Context.clock(session) : session.clock().now();
        yield run(Context.running(session, arguments, now), query);
      }
      case Statement.Explain explain ->
          queries.explain(Context.running(session, arguments), explain);
      case Statement.Insert insert -> {
        Inserts inserts = new Inserts(session);
        String tag = inserts.add(new ListedRows(insert, null), arguments, Context.clock(session));
        yield inserts.store().thenApply(_ -> Result.done(tag));
      }
      case Statement.InsertQuery insert ->
          queries.insert(Context.running(session, arguments), insert);
      case Modification.Update change ->
          recorded(session, () -> modify(session, change, arguments, idempotencyKey));
      case Modification change -> modify(session, change, arguments, idempotencyKey);
      case Statement.LockingQuery locking ->
          modifications.lock(Context.running(session, arguments), locking);
      case Statement.CopyOut copy when session.isLasting() ->
          run(Context.running(session, arguments), copy.query())
              .thenCompose(rows -> CopiedTimes.checked(session, rows));
      case Statement.CopyIn _, Statement.CopyOut _ ->
          throw Errors.unsupported("COPY without a PostgreSQL connection");
      case Statement.Upkeep upkeep ->
          Replanning.run(
              session,
              tables -> {
                upkeep.tables().forEach(tables::described);
                return () -> tables.confirm(Result.done(upkeep.command()));
              });
      case Statement.Show show ->
          new Listings(session, (tables, view) -> new OlderViews(session, tables).restated(view))
              .show(show)
              .thenApply(Result::of);
      case Definition definition ->
          recorded(session, () -> define(session, definition, arguments, idempotencyKey));
      case SessionCommand.Commit commit
          when !commit.chain() || session.transaction().state() != Transaction.State.IDLE ->
          session
              .transaction()
              .commitExplicitly(session.backend())
              .thenCompose(_ -> command(session, commit));

      case SessionCommand command -> command(session, command);
    };
  }

  private static CompletableFuture<Result> command(Session session, SessionCommand command) {
    Result result = SessionCommands.run(session, command);
    return session.transaction().locks().released().thenApply(_ -> result);
  }

  /**
   * Has {@code system.changes} show the statement, whether it takes effect now or with its block.
   */
  private static CompletableFuture<Result> recorded(
      Session session, Supplier<CompletableFuture<Result>> work) {
    Block block = session.transaction().block();
    int before = block.size();
    session.backend().recordAs(List.of(session.text()));
    return work.get()
        .thenApply(result -> {
          session.backend().recordAs(List.of());
          if (block.size() > before) {
            block.noteStatement(session.text());
          }
          return result;
        });
  }

  private CompletableFuture<Result> define(
      Session session,
      Definition definition,
      List<Argument> arguments,
      @Nullable String idempotencyKey) {
    var definitions = new Definitions(session, queries, arguments);
    Definition.CreateView create =
        switch (definition) {
          case Definition.CreateView view -> view;
          // An alert may read what a view may read.
          case Definition.CreateAlert alert ->
              new Definition.CreateView(
                  alert.name(), List.of(), alert.query(), alert.text(), alert.orReplace());
          default -> null;
        };
    if (create == null) {
      return definitions.run(definition, null, idempotencyKey);
    }
    // A table that the query names may have come or gone since, and so may a column that * stands
    // for.
    return session
        .backend()
        .refreshCatalog()
        .thenCompose(_ ->
            Replanning.<BoundView>run(
                session,
                tables -> {
                  BoundView view =
                      ViewBinder.define(Context.running(session, List.of()), tables, create);
                  return () -> completedFuture(view);
                }))
        .handle((view, failure) ->
            failure == null
                ? definitions.run(definition, view, idempotencyKey)
                : SchemaChanges.refuse(
                    session,
                    create.name(),
                    SchemaChanges.command(definition),
                    failure,
                    idempotencyKey))
        .thenCompose(result -> result);
  }

  private static CompletableFuture<Description> describeInsert(
      Context first, Statement.Insert insert) {
    return Replanning.run(
        first.session(),
        insert.table(),
        Backend.Access.WRITE,
        table -> {
          Context context = first.again();
          var used = new InsertValues(context, table, insert).columnsUsed();
          return Replanning.confirmed(
              first.session(), table, Targets.useOf(used), context.description(List.of()));
        });
  }

  private CompletableFuture<Result> modify(
      Session session,
      Modification change,
      List<Argument> arguments,
      @Nullable String idempotencyKey) {
    return modifications.run(Context.running(session, arguments), change, idempotencyKey);
  }

  private static <T> CompletableFuture<T> guarded(Supplier<CompletableFuture<T>> start) {
    return CompletableFuture.completedFuture(start).thenCompose(Supplier::get);
  }
}
