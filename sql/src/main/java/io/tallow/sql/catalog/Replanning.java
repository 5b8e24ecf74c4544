package io.tallow.sql.catalog;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.syntax.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a statement against one version of its table, and wholly again if that was stale (S5). */
public final class Replanning<T> {
  private static final int MOST_ATTEMPTS = 20;

  /** Binding and then running, kept apart because their errors are treated differently. */
  public interface Work<T> {
    Supplier<CompletableFuture<T>> bind(TableSchema table);
  }

  private final Backend backend;
  private final Catalog catalog;
  private final TableName name;
  private final Backend.Access access;
  private final Work<T> work;
  private int attempts;

  private Replanning(Session session, TableName name, Backend.Access access, Work<T> work) {
    this.backend = session.backend();
    this.catalog = new Catalog(session);
    this.name = name;
    this.access = access;
    this.work = work;
  }

  public static <T> CompletableFuture<T> run(
      Session session, TableName name, Backend.Access access, Work<T> work) {
    return new Replanning<>(session, name, access, work).attempt(false);
  }

  /** Gives an answer that needs no rows, once a region has confirmed the table's version. */
  public static <T> Supplier<CompletableFuture<T>> confirmed(
      Session session, TableSchema table, T answer) {
    return () -> session.backend().scan(table, Planner.probe(table)).thenApply(_ -> answer);
  }

  public static boolean isStale(Throwable failure) {
    return TallowException.unwrap(failure) instanceof StaleSchemaException;
  }

  public static TallowException tableChanged() {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "the table changed while the statement ran; run it again");
  }

  private CompletableFuture<T> attempt(boolean refreshed) {
    if (++attempts > MOST_ATTEMPTS) {
      throw tableChanged();
    }
    String database = catalog.authorize(name, access);
    TableSchema table = catalog.find(database, name.name());
    if (table == null) {
      if (refreshed) {
        throw catalog.missing(database, name.name());
      }
      return backend.refreshCatalog().thenCompose(_ -> attempt(true));
    }
    // No region can know of another table that the name now matches better.
    if (!refreshed
        && !(table.name().equals(name.name().text()) && catalog.hasExactDatabase(name))) {
      return backend
          .refreshCatalog()
          .exceptionallyCompose(failure -> CompletableFuture.failedFuture(unconfirmed(failure)))
          .thenCompose(_ -> attempt(true));
    }
    return start(table)
        .exceptionallyCompose(
            failure -> isStale(failure) ? attempt(false) : CompletableFuture.failedFuture(failure));
  }

  private static TallowException unconfirmed(Throwable failure) {
    return new TallowException(
        ErrorCode.UNAVAILABLE,
        "a name that matches only by ignoring case needs the coordinators; write it in double"
            + " quotes, in its exact case ("
            + TallowException.of(failure).getMessage()
            + ")");
  }

  private CompletableFuture<T> start(TableSchema table) {
    Supplier<CompletableFuture<T>> bound;
    try {
      bound = work.bind(table);
    } catch (TallowException refusal) {
      // The column may exist by now. A region can tell, even while the coordinators are away.
      return backend
          .scan(table, Planner.probe(table))
          .thenCompose(_ -> CompletableFuture.failedFuture(refusal));
    }
    return bound.get();
  }
}
