package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A request, as an endpoint sees it. */
public final class HttpCall {
  private final Endpoint endpoint;
  private final RequestHead head;
  private final Target target;
  private final long declaredLength;
  private Principal principal = Principal.ANONYMOUS;
  private @Nullable Job job;
  private @Nullable BodyBuffer body;
  private @Nullable SharedLoop turns;
  private @Nullable CompletableFuture<?> endOfCharge;
  private boolean ended;
  private Runnable atEnd = () -> {};

  HttpCall(Endpoint endpoint, RequestHead head, Target target, long declaredLength) {
    this.endpoint = endpoint;
    this.head = head;
    this.target = target;
    this.declaredLength = declaredLength;
  }

  Endpoint endpoint() {
    return endpoint;
  }

  boolean isInfluxV2() {
    return head.isInfluxV2();
  }

  public Principal principal() {
    return principal;
  }

  public @Nullable String header(String name) {
    return head.header(name);
  }

  /** An empty parameter counts as absent, since some clients send all that they know of. */
  public @Nullable String parameter(String name) {
    return target.parameter(name);
  }

  /** For a parameter whose absence means something, which an unset variable must not mean. */
  public void refuseIfEmpty(String name) {
    if (target.parameters.containsKey(name) && parameter(name) == null) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "the parameter '" + name + "' is empty; give it a value, or leave it out");
    }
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
    return target.database;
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
    return requireNonNull(turns).of(job());
  }

  void end() {
    ended = true;
    atEnd.run();
  }

  void admit(Principal client, Job owner, BodyBuffer buffer, SharedLoop loop) {
    principal = client;
    turns = loop;
    job = owner;
    body = buffer;
  }
}
