package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry;
import io.tallow.model.StatementTry.Phase;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.KeyedTry;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an INSERT that its client may send again. Under an idempotency key it takes effect once: a
 * later try gets the first one's success, or is refused with what is known of it.
 *
 * <p>A list of literals is repeatable, as a write is. So a later try may finish it, and a cluster
 * that is too old to keep keys runs it without one.
 */
final class Repeats {
  /**
   * A key belongs to the target's database, while names are read in the session's. If that is
   * another, it follows this word in the outcome. In the key, it would hide a try from 0.3.0.
   */
  private static final String FROM = " FROM ";

  private final Session session;
  private final LiteralRows rows;
  private final Supplier<CompletableFuture<Result>> work;

  Repeats(Session session, Statement insert, Supplier<CompletableFuture<Result>> work) {
    this.session = session;
    this.work = work;
    rows = new LiteralRows(insert);
  }

  CompletableFuture<Result> run(TableName table, @Nullable String key) {
    if (key == null) {
      return attempt();
    }
    if (session.keysLiterals() || !rows.isRepeatableInAnyTable() || !rows.isRepeatable(session)) {
      return runKeyed(table, key);
    }
    // This gateway may lag, and find the table to be another.
    session.setIgnoresKey(true);
    return attempt()
        .whenComplete((_, _) -> session.setIgnoresKey(false))
        .exceptionallyCompose(failure ->
            rows.isRepeatable(session) || session.transaction().hasChanges()
                ? failedFuture(failure)
                : runKeyed(table, key));
  }

  private CompletableFuture<Result> runKeyed(TableName table, String key) {
    String database = new Catalog(session).authorize(table, Backend.Access.WRITE);
    KeyedTry own = session.backend().newTry(database, key);
    String source =
        rows.isLiteral() || session.database() == null || database.equals(session.database())
            ? ""
            : FROM + session.database();
    return own.begin()
        .handle((earlier, failure) ->
            failure == null
                ? earlier
                    .map(first -> after(first, own, source))
                    .orElseGet(() -> attempt(own, source))
                : withoutKey(own, failure))
        .thenCompose(result -> result);
  }

  private CompletableFuture<Result> withoutKey(KeyedTry own, Throwable failure) {
    return rows.isRepeatable(session)
            && TallowException.of(failure).code() == ErrorCode.NOT_SUPPORTED
        ? attempt()
        // The key may have been taken all the same.
        : own.fail(Phase.HARMLESS, "").thenCompose(_ -> failedFuture(failure));
  }

  private CompletableFuture<Result> after(StatementTry first, KeyedTry own, String source) {
    if (first.phase() == Phase.SUCCEEDED) {
      String command = first.outcome().split(FROM, 2)[0];
      return first.outcome().equals(command + source)
          ? completedFuture(Result.done(command))
          : failedFuture(first.refusalOfRepeat());
    }
    CompletableFuture<?> current =
        rows.isLiteral() ? session.backend().refreshCatalog() : completedFuture(this);
    return current.thenCompose(_ ->
        rows.isRepeatable(session) ? attempt(own, source) : failedFuture(first.refusalOfRepeat()));
  }

  private CompletableFuture<Result> attempt(KeyedTry own, String source) {
    CompletableFuture<Result> result = attempt();
    return result
        .handle((done, failure) ->
            failure == null
                ? own.succeed(done.command() + source)
                : own.fail(
                    session.transaction().hasChanges() ? Phase.FAILED : Phase.HARMLESS,
                    TallowException.of(failure).getMessage()))
        .thenCompose(noted -> noted)
        .thenCompose(_ -> result);
  }

  private CompletableFuture<Result> attempt() {
    boolean repeatable = rows.isRepeatable(session);
    session.setSafeToRepeat(repeatable);
    return completedFuture(work)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) ->
            session.setSafeToRepeat(
                !session.transaction().hasChanges() || (repeatable && rows.isRepeatable(session))));
  }
}
