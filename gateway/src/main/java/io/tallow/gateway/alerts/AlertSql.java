package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.query.Backends;
import io.tallow.gateway.query.ScanWatcher;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Database;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.run.Draining;
import io.tallow.wire.Token;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs statements for one database's alerts, through the same door and limits as a client's. Their
 * rows are read in the statement's own steps, so that work takes turns, counts against the time
 * limit, and is charged row by row.
 */
record AlertSql(Router router, SqlEngine engine, Backends backends, Database database) {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(30);

  /** About a millisecond's work. */
  private static final long CHARACTERS_OF_A_STEP = 128 << 10;

  private static final int CHARACTERS_OF_A_VALUE = 16;

  /** Takes a result a row at a time, and may throw to stop it. */
  interface Reader {
    void begin(List<ResultColumn> columns);

    /** Gives about how many characters it has handled. */
    long read(Page page, int row);

    /** About how many characters it keeps by now. */
    long kept();

    default void end() {}
  }

  /** Cancelling the future stops the query. */
  CompletableFuture<?> query(String text, String zone, Reading reading, Reader reader) {
    Backend backend = backend(Token.Right.READ, reading);
    CompletableFuture<?> ended =
        run(
                backend,
                text,
                session -> {
                  session.settings().setZone(ZoneId.of(zone));
                  session.setClock(
                      new Session.Clock(reading.now, reading.laterNanos, reading.ends));
                  return backend
                      .step(() -> engine.execute(session, text, null))
                      .thenCompose(result -> {
                        reading.hasReadClock = session.hasReadClock();
                        return read(backend, result, reader);
                      });
                })
            .copy();
    ended.whenComplete((_, _) -> {
      if (ended.isCancelled()) {
        backend.interrupt();
      }
    });
    return ended;
  }

  CompletableFuture<?> change(String text, List<Argument> arguments) {
    Backend backend = backend(Token.Right.ADMIN, ScanWatcher.NONE);
    return run(
        backend,
        text,
        session -> backend.step(() -> engine.execute(session, text, arguments, null)));
  }

  private Backend backend(Token.Right right, ScanWatcher watcher) {
    return backends.of(Principal.ofAlerts(router.mirror()::current, database.id(), right), watcher);
  }

  private <T> CompletableFuture<T> run(
      Backend backend, String text, Function<Session, CompletableFuture<T>> work) {
    return completedFuture(backend)
        .thenCompose(_ -> {
          backend.begin(database.name(), text, TIME_LIMIT);
          return work.apply(Session.ofOneRequest(backend, database.name()));
        })
        .whenComplete((_, _) -> backend.close());
  }

  private static CompletableFuture<Void> read(Backend backend, Result result, Reader reader) {
    reader.begin(result.columns());
    return read(backend, result.first(), reader)
        .thenCompose(_ ->
            result.first().last()
                ? completedFuture(true)
                : Draining.forEach(
                    () -> backend.step(result.rest()::next), page -> read(backend, page, reader)))
        .thenRun(reader::end);
  }

  private static CompletableFuture<Boolean> read(Backend backend, Page page, Reader reader) {
    if (page.size() == 0) {
      return completedFuture(true);
    }
    long valuesOfPage = (long) page.size() * page.columns().size();
    int[] next = {0};
    return Draining.until(() ->
        backend.step(() -> {
          long handled = 0;
          while (next[0] < page.size() && handled < CHARACTERS_OF_A_STEP) {
            handled += CHARACTERS_OF_A_VALUE + reader.read(page, next[0]++);
            backend.hold(valuesOfPage + reader.kept() / CHARACTERS_OF_A_VALUE);
          }
          return completedFuture(next[0] == page.size());
        }));
  }
}
