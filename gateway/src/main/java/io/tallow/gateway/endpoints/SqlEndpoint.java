package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.joining;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpRefusal;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.query.Backends;
import io.tallow.model.Reliance;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs one statement, and answers with its rows as JSON. */
public final class SqlEndpoint {
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** A result is held back up to this size, so that an error can still set the status. */
  private static final int HELD_BACK_BYTES = 1 << 20;

  /** Encoding more at once would keep other clients waiting for the loop. */
  private static final int PIECE_BYTES = 256 << 10;

  private final SqlEngine engine;
  private final Backends backends;
  private final IdempotencyKeys keys;

  public SqlEndpoint(SqlEngine engine, Backends backends, IdempotencyKeys keys) {
    this.engine = engine;
    this.backends = backends;
    this.keys = keys;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(
        new Endpoint("POST", "/sql", Endpoint.Kind.DATA, MAX_BODY_BYTES, _ -> {}, this::execute));
  }

  private CompletableFuture<Response> execute(HttpCall call) {
    if (call.header("Content-Encoding") != null) {
      throw HttpRefusal.unsupportedMedia("a statement cannot be compressed");
    }
    String statement = call.text();
    String key = keys.of(call, statement);
    Backend backend = backends.of(call.principal());
    backend.begin(call.database(), statement, Duration.ZERO);
    call.atEnd(backend::close);
    call.chargeReplyUntil(backend.interruption());
    Session session = Session.ofOneRequest(backend, call.database());
    session.setKeysLiterals(!"unkeyed".equals(call.header("Tallow-Literals")));
    boolean showsNanBits = "bits".equals(call.header("Tallow-NaN"));
    return backend
        .step(() -> engine.execute(session, statement, key))
        .thenCompose(result -> new Reply(backend, result, showsNanBits).begin(result.first()))
        .thenApply(reply ->
            "tables".equals(call.header("Tallow-Trace"))
                ? reply.with("Tallow-Tables", versionsRead(session))
                : reply)
        .thenApply(reply ->
            "inline".equals(call.header("Tallow-Late-Error")) ? reply.endingInItsError() : reply)
        .exceptionallyCompose(failure ->
            failedFuture(
                session.isSafeToRepeat() ? HttpRefusal.safeToRepeat(failure, false) : failure));
  }

  /** Lets go of a result as soon as its statement is stopped, even if the client reads nothing. */
  private static final class Interruptible implements Response.Rest {
    private Response.Rest rest;

    Interruptible(Backend backend, Response.Rest result) {
      rest = result;
      backend
          .interruption()
          .thenAccept(reason -> {
            rest = () -> failedFuture(reason);
            backend.close();
          });
    }

    @Override
    public CompletableFuture<Optional<ByteBuffer>> next() {
      return rest.next();
    }
  }

  /** Lets a client that reads in several queries see that a name has changed its meaning. */
  private static String versionsRead(Session session) {
    return session.tablesRead().stream()
        .map(table -> table.id() + ":" + table.since(Reliance.BEGUN_READ))
        .sorted()
        .distinct()
        .collect(joining(","));
  }

  /** Pulls a result's pages, and encodes them no faster than the client reads. */
  private static final class Reply implements Response.Rest {
    private final Backend backend;
    private final Pages pages;
    private final JsonResult json;

    Reply(Backend backend, Result result, boolean showsNanBits) {
      this.backend = backend;
      pages = result.rest();
      json = new JsonResult(result.command(), result.columns(), showsNanBits);
    }

    CompletableFuture<Response> begin(Page page) {
      json.start(page);
      json.fill(HELD_BACK_BYTES);
      return json.needsPage() && json.size() < HELD_BACK_BYTES
          ? backend.step(pages::next).thenCompose(this::begin)
          : completedFuture(
              Response.encodedJson(
                  json.take(), json.isComplete() ? null : new Interruptible(backend, this)));
    }

    @Override
    public CompletableFuture<Optional<ByteBuffer>> next() {
      if (json.isComplete()) {
        return completedFuture(Optional.empty());
      }
      CompletableFuture<?> ready =
          backend.step(() ->
              json.needsPage() ? pages.next().thenAccept(json::start) : completedFuture(null));
      return ready.thenApply(_ -> {
        json.fill(PIECE_BYTES);
        return Optional.of(json.take());
      });
    }
  }
}
