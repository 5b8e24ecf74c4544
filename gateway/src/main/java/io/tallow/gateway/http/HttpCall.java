package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A request, as an endpoint sees it. */
public final class HttpCall {
  private final HttpHeaders headers;
  private final Map<String, List<String>> parameters;
  private final Principal principal;
  private final long declaredLength;
  private @Nullable Job job;
  private @Nullable BodyBuffer body;
  private @Nullable Executor turns;
  private @Nullable CompletableFuture<?> endOfCharge;
  private boolean ended;
  private Runnable atEnd = () -> {};

  HttpCall(HttpRequest request, Map<String, List<String>> parameters, Principal principal) {
    this.headers = request.headers();
    this.declaredLength = HttpUtil.getContentLength(request, 0L);
    this.parameters = parameters;
    this.principal = principal;
  }

  public Principal principal() {
    return principal;
  }

  public @Nullable String header(String name) {
    return headers.get(name);
  }

  /** An empty parameter counts as absent, since some clients send all that they know of. */
  public @Nullable String parameter(String name) {
    List<String> values = parameters.get(name);
    return values == null || values.getFirst().isEmpty() ? null : values.getFirst();
  }

  public String required(String name) {
    String value = parameter(name);
    if (value == null) {
      throw new TallowException(ErrorCode.INVALID_VALUE, "the parameter '" + name + "' is missing");
    }
    return value;
  }

  public long number(String name) {
    String value = required(name);
    if (!value.matches("\\d{1,18}")) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "the parameter '" + name + "' must be a whole number");
    }
    return Long.parseLong(value);
  }

  public long number(String name, long fallback) {
    return parameter(name) == null ? fallback : number(name);
  }

  /** The database that a write or a statement names, by InfluxDB's first or second spelling. */
  public @Nullable String database() {
    String bucket = parameter("bucket");
    return bucket == null ? parameter("db") : bucket.replaceFirst("/(autogen|default)?$", "");
  }

  /** It is closed, with the body's memory, once the endpoint has its answer. */
  public Job job() {
    return requireNonNull(job);
  }

  /** The length of the body as its head gives it, or 0. */
  public long declaredLength() {
    return declaredLength;
  }

  public BodyBuffer body() {
    return requireNonNull(body);
  }

  public String text() {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(body().bytes(), 0, body().length()))
          .toString();
    } catch (CharacterCodingException _) {
      throw new TallowException(ErrorCode.INVALID_TEXT, "the body is not valid UTF-8");
    }
  }

  /** Runs once the reply is sent, or the client has gone. */
  public void atEnd(Runnable action) {
    atEnd = action;
    if (ended) {
      action.run();
    }
  }

  /** Whether the reply is sent, or the client has gone. */
  public boolean hasEnded() {
    return ended;
  }

  /** Says that the endpoint has reserved memory for its reply, and when it will give that up. */
  public void chargeReplyUntil(CompletableFuture<?> end) {
    endOfCharge = end;
  }

  @Nullable CompletableFuture<?> endOfCharge() {
    return endOfCharge;
  }

  /** Runs work on the loop in the request's turn, so that much of it delays no other tenant. */
  public Executor turns() {
    return requireNonNull(turns);
  }

  void end() {
    ended = true;
    atEnd.run();
  }

  void receiveInto(Job owner, BodyBuffer buffer, Executor ownTurns) {
    turns = ownTurns;
    job = owner;
    body = buffer;
  }
}
