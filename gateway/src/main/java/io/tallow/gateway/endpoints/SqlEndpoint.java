package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpRefusal;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.query.Backends;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs one statement, and answers with its rows as JSON. */
public final class SqlEndpoint {
  private static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_KEY_LENGTH = 256;

  /** A result is held back up to this size, so that an error can still set the status. */
  private static final int HELD_BACK_BYTES = 1 << 20;

  /** Encoding more values than this would keep other clients waiting for the loop. */
  private static final int ENCODED_IN_PLACE = 50_000;

  private final SqlEngine engine;
  private final Backends backends;

  public SqlEndpoint(SqlEngine engine, Backends backends) {
    this.engine = engine;
    this.backends = backends;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(new Endpoint("POST", "/sql", true, MAX_BODY_BYTES, _ -> {}, this::execute));
  }

  private CompletableFuture<Response> execute(HttpCall call) {
    String key = call.header("Idempotency-Key");
    if (key != null && (key.isEmpty() || key.length() > MAX_KEY_LENGTH)) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "Idempotency-Key must have 1 to " + MAX_KEY_LENGTH + " characters");
    }
    if (call.header("Content-Encoding") != null) {
      throw HttpRefusal.unsupportedMedia("a statement cannot be compressed");
    }
    Backend backend = backends.of(call.principal(), call.database());
    call.atEnd(backend::close);
    return engine
        .execute(new Session(backend, call.database()), call.text(), key)
        .thenCompose(result -> new Reply(backend, result).begin(result.first()));
  }

  /** Pulls a result's pages, and encodes them. */
  private static final class Reply implements Response.Rest {
    private final Backend backend;
    private final Result result;
    private final JsonResult json;
    private boolean finished;

    Reply(Backend backend, Result result) {
      this.backend = backend;
      this.result = result;
      this.json = new JsonResult(result.command(), result.columns());
    }

    CompletableFuture<Response> begin(Page page) {
      return encode(page)
          .thenCompose(size ->
              finished || size >= HELD_BACK_BYTES
                  ? completedFuture(Response.encodedJson(json.take(), finished ? null : this))
                  : result.rest().next().thenCompose(this::begin));
    }

    @Override
    public CompletableFuture<Optional<ByteBuffer>> next() {
      return finished
          ? completedFuture(Optional.empty())
          : result.rest().next().thenCompose(this::encode).thenApply(_ -> Optional.of(json.take()));
    }

    private CompletableFuture<Integer> encode(Page page) {
      finished = page.last();
      return (long) page.size() * page.columns().size() <= ENCODED_IN_PLACE
          ? completedFuture(json.append(page))
          : backend.compute(() -> json.append(page));
    }
  }
}
