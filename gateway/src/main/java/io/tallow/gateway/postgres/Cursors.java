package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.run.Draining;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts a connection's statements. Those on cursors work on its portals, as in PostgreSQL. */
final class Cursors implements Portal.Starter {
  private final SqlEngine engine;
  private final Session session;
  private final Replies replies;
  private final Registry registry;
  private final KeptMemory kept;

  /** The cursor that the running statement waits for. */
  private @Nullable Portal awaited;

  Cursors(SqlEngine engine, Session session, Replies replies, Registry registry, KeptMemory kept) {
    this.kept = kept;
    this.engine = engine;
    this.session = session;
    this.replies = replies;
    this.registry = registry;
  }

  @Override
  public CompletableFuture<Result> start(Session own, Prepared prepared, List<Argument> arguments) {
    if (prepared.statement() instanceof SessionCommand.Savepoint) {
      kept.add(own.transaction().bytesOfNextSavepoint());
    }
    CompletableFuture<?> ready =
        prepared.statement() instanceof SessionCommand.Commit
                && own.transaction().state() != Transaction.State.FAILED
            ? registry.keepHeldCursors(own.transaction().block())
            : hideFromOpenResults(prepared.statement());
    return ready
        .thenCompose(_ -> run(own, prepared, arguments))
        .thenApply(result -> {
          kept.add(KeptMemory.ofColumns(result.columns().size()));
          return result;
        });
  }

  /** Call it before a statement, whose changes to the block's new tables are made at once. */
  CompletableFuture<?> hideFromOpenResults(@Nullable Statement statement) {
    return changesRows(statement)
        ? registry.keepStagedRows(session.transaction().block())
        : completedFuture(this);
  }

  static boolean changesRows(@Nullable Statement statement) {
    return statement instanceof Modification
        || statement instanceof Statement.Insert
        || statement instanceof Statement.InsertQuery
        || statement instanceof Statement.CopyIn;
  }

  private CompletableFuture<Result> run(Session own, Prepared prepared, List<Argument> arguments) {
    CompletableFuture<Result> admitted = engine.execute(own, prepared.statement(), arguments);
    return switch (prepared.statement()) {
      case SessionCommand.Declare declare ->
          admitted.thenCompose(done -> declare(declare, prepared, arguments).thenApply(_ -> done));
      case SessionCommand.Fetch fetch -> admitted.thenCompose(done -> fetch(fetch, done.command()));
      case SessionCommand.Close(String name) ->
          admitted.thenApply(done -> {
            if (name == null) {
              registry.closeCursors();
            } else {
              registry.close(named(name));
            }
            return done;
          });
      default -> admitted;
    };
  }

  CompletableFuture<Description> describe(SessionCommand.Fetch fetch) {
    return await(named(fetch.cursor()), Portal::columns)
        .thenApply(columns -> new Description(Map.of(), Set.of(), Set.of(), columns));
  }

  void cancel() {
    if (awaited != null) {
      awaited.cancel();
    }
  }

  private CompletableFuture<?> declare(
      SessionCommand.Declare declare, Prepared prepared, List<Argument> arguments) {
    Prepared query =
        new Prepared(declare.query(), prepared.text(), List.of(), prepared.text().length());
    Portal cursor = new Portal(this, session, replies, query, arguments, List.of());
    kept.add(query.keptBytes() + cursor.keptBytes(declare.cursor()));
    registry.addCursor(
        declare.cursor(), cursor, declare.withHold(), session.transaction().savepointCount());
    return await(cursor, Portal::columns);
  }

  private CompletableFuture<Result> fetch(SessionCommand.Fetch fetch, String command) {
    Portal cursor = named(fetch.cursor());
    long[] left = {fetch.count()};
    Pages pages =
        () ->
            await(cursor, _ -> cursor.take(left[0]))
                .thenApply(page -> {
                  left[0] -= page.size();
                  return new Page(page.columns(), page.size(), page.last() || left[0] == 0);
                });
    if (fetch.move()) {
      return Draining.forEach(pages, CompletableFuture::completedFuture)
          .thenApply(_ -> Result.done(command + " " + (fetch.count() - left[0])));
    }
    return await(cursor, Portal::columns)
        .thenCompose(
            columns -> pages.next().thenApply(first -> new Result(command, columns, first, pages)));
  }

  /** A cursor that has failed has lost its place, so it is closed. */
  private <T> CompletableFuture<T> await(
      Portal cursor, Function<Portal, CompletableFuture<T>> work) {
    awaited = cursor;
    return completedFuture(cursor)
        .thenCompose(work)
        .whenComplete((_, failure) -> {
          awaited = null;
          if (failure != null) {
            registry.close(cursor);
          }
        });
  }

  private Portal named(String name) {
    Portal cursor = registry.findPortal(name);
    if (cursor == null || !(cursor.statement() instanceof Query)) {
      throw new TallowException(ErrorCode.UNKNOWN_CURSOR, "cursor \"" + name + "\" does not exist");
    }
    return cursor;
  }
}
