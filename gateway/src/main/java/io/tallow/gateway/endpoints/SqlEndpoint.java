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
import io.tallow.gateway.results.ResultFormat;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TallowException;
import io.tallow.sql.SideEffects;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.NewIds;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.TimesAsked;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.StatementKind;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Runs one statement, and answers with its rows. */
public final class SqlEndpoint {
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** What a path runs. */
  private enum Takes {
    ANY_STATEMENT,
    QUERIES,
    /** A path of its own, since an earlier gateway would ignore a header and store rows twice. */
    NUMBERED_ROWS
  }

  /** What a statement's first step has found. A step that fails counts as an error. */
  private interface Answer {
    CompletableFuture<Response> reply();
  }

  private final SqlEngine engine;
  private final Backends backends;
  private final IdempotencyKeys keys;

  public SqlEndpoint(SqlEngine engine, Backends backends, IdempotencyKeys keys) {
    this.engine = engine;
    this.backends = backends;
    this.keys = keys;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(endpoint("/sql", Takes.ANY_STATEMENT));
    endpoints.add(endpoint("/sql/query", Takes.QUERIES));
    endpoints.add(endpoint("/sql/load", Takes.NUMBERED_ROWS));
  }

  private Endpoint endpoint(String path, Takes takes) {
    return new Endpoint(
        "POST", path, Endpoint.Kind.DATA, MAX_BODY_BYTES, _ -> {}, call -> execute(call, takes));
  }

  private CompletableFuture<Response> execute(HttpCall call, Takes takes) {
    if (call.header("Content-Encoding") != null) {
      throw HttpRefusal.unsupportedMedia("a statement cannot be compressed");
    }
    ResultFormat format = ResultFormat.named(call.parameter("format"));
    String body = call.text();
    SqlRequest request = SqlRequest.of(body);
    String statement = request.statement();
    String key = keys.of(call, body);
    Backend backend = backends.begin(call.principal(), call.job(), call.database(), statement);
    Session session = Session.ofOneRequest(backend, call.database());
    call.atEnd(() -> session.backend().close());
    call.chargeReplyUntil(backend.interruption());
    session.setKeysLiterals(!"unkeyed".equals(call.header("Tallow-Literals")));
    // In a file, an error's text could pass for a row.
    boolean inlinesError =
        format == ResultFormat.JSON && "inline".equals(call.header("Tallow-Late-Error"));
    Supplier<CompletableFuture<Answer>> run =
        () ->
            engine
                .execute(session, statement, request.arguments(), key)
                .thenApply(result -> () -> SqlReply.to(call, backend, result, format));
    return backend
        .step(() ->
            switch (takes) {
              case ANY_STATEMENT -> run.get();
              case QUERIES -> ifQuery(session, statement, run);
              case NUMBERED_ROWS ->
                  numberRows(call, session, statement).thenCompose(_ -> run.get());
            })
        .thenCompose(Answer::reply)
        .thenCompose(reply ->
            "times".equals(call.header("Tallow-Trace"))
                ? backend
                    .step(() -> backend.compute(session::timesAsked))
                    .thenApply(asked ->
                        asked
                            .map(each ->
                                reply.with("Tallow-Times", timesOf(each, backend.wallNanos())))
                            .orElse(reply))
                    .thenApply(timed ->
                        session.hasReadClock() ? timed.with("Tallow-Clock", "read") : timed)
                : completedFuture(reply))
        .thenApply(reply ->
            "tables".equals(call.header("Tallow-Trace"))
                ? reply.with("Tallow-Tables", versionsRead(session))
                : reply)
        .thenApply(reply -> inlinesError ? reply.endingInItsError() : reply)
        .exceptionallyCompose(failure ->
            failedFuture(
                session.isSafeToRepeat() ? HttpRefusal.safeToRepeat(failure, false) : failure));
  }

  /** Only a list of values has the same rows in the same order at every try. */
  private CompletableFuture<?> numberRows(HttpCall call, Session session, String statement) {
    String load = call.parameter("load");
    String row = call.parameter("row");
    return engine
        .parse(session, statement)
        .thenAccept(statements -> {
          if (load == null
              || !load.matches(".{1,256}")
              || row == null
              || !row.matches("\\d{1,18}")
              || statements.size() > 1
              || !(statements.getFirst() instanceof Statement.Insert)) {
            throw new TallowException(
                ErrorCode.INVALID_VALUE,
                "this path takes one plain INSERT ... VALUES, a name of 1 to 256 characters in 'load', and a whole number in 'row'");
          }
          session.setNumbering(new NewIds.Numbering(load, Long.parseLong(row)));
        });
  }

  /**
   * The refusal tells a client that has no parser how it may send the statement. That is what such
   * a client asks for, so the step succeeds.
   */
  private CompletableFuture<Answer> ifQuery(
      Session session, String statement, Supplier<CompletableFuture<Answer>> run) {
    return engine
        .parse(session, statement)
        .thenApply(all -> SideEffects.areIn(all) ? StatementKind.OTHER : StatementKind.of(all))
        .thenCompose(kind ->
            kind == StatementKind.QUERY
                ? run.get()
                : completedFuture(() ->
                    failedFuture(HttpRefusal.notAQuery(kind.name().toLowerCase(Locale.ROOT)))));
  }

  /** The first and the last time asked for, each empty if it is open, and the present time. */
  private static String timesOf(TimesAsked asked, long now) {
    return LongStream.of(asked.first(), asked.last(), now)
        .mapToObj(time ->
            time == Long.MIN_VALUE || time == Long.MAX_VALUE
                ? ""
                : Instant.EPOCH.plusNanos(time).toString())
        .collect(joining(","));
  }

  /** Lets a client that reads in several queries see that a name has changed its meaning. */
  private static String versionsRead(Session session) {
    return session.tablesRead().stream()
        .map(table -> table.id() + ":" + table.since(Reliance.BEGUN_READ))
        .sorted()
        .distinct()
        .collect(joining(","));
  }
}
