package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.query.Backends;
import io.tallow.gateway.query.StallWatcher;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Database;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.run.Draining;
import io.tallow.wire.Token;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs statements for one database's alerts, through the same door and limits as a client's. */
record AlertSql(Router router, SqlEngine engine, Backends backends, Database database) {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(30);

  /** Takes a result a page at a time, and may throw to stop it. */
  interface Reader {
    /** Gives how many values it holds by now. */
    long read(List<ResultColumn> columns, Page page);
  }

  CompletableFuture<?> query(String text, String zone, Reader reader, StallWatcher stalls) {
    return run(backend(Token.Right.READ, stalls), text, List.of(), zone, reader);
  }

  CompletableFuture<?> change(String text, List<Argument> arguments) {
    return run(backend(Token.Right.ADMIN, StallWatcher.NONE), text, arguments, "Z", (_, _) -> 0);
  }

  private Backend backend(Token.Right right, StallWatcher stalls) {
    return backends.of(Principal.ofAlerts(router.mirror()::current, database.id(), right), stalls);
  }

  private CompletableFuture<?> run(
      Backend backend, String text, List<Argument> arguments, String zone, Reader reader) {
    return completedFuture(backend)
        .thenCompose(_ -> {
          backend.begin(database.name(), text, TIME_LIMIT);
          Session session = Session.ofOneRequest(backend, database.name());
          session.settings().setZone(ZoneId.of(zone));
          return backend.step(() -> engine.execute(session, text, arguments, null));
        })
        .thenCompose(result -> {
          Consumer<Page> take = page -> backend.hold(reader.read(result.columns(), page));
          take.accept(result.first());
          return result.first().last()
              ? completedFuture(true)
              : Draining.forEach(
                  () -> backend.step(result.rest()::next),
                  page -> completedFuture(page).thenAccept(take));
        })
        .whenComplete((_, _) -> backend.close());
  }
}
