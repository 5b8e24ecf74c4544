package io.tallow.gateway.http;

import io.tallow.gateway.routing.Door;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A request's wait for the turn in which its endpoint begins. A loop that is behind begins the
 * newest requests first, and might never reach this one. So the wait counts like one at the {@link
 * Door}, and ends in the same refusal, which needs no turn.
 */
final class FirstTurn implements Runnable {
  private final Loop loop;
  private final SharedLoop turns;
  private final HttpCall call;
  private final BiConsumer<@Nullable Response, @Nullable Throwable> then;
  private Loop.@Nullable Timer limit;
  private long since;
  private boolean isOver;

  FirstTurn(
      Loop loop,
      SharedLoop turns,
      HttpCall call,
      BiConsumer<@Nullable Response, @Nullable Throwable> then) {
    this.loop = loop;
    this.turns = turns;
    this.call = call;
    this.then = then;
  }

  void await() {
    // A health check that failed on every gateway at once would leave the clients with none.
    boolean mayRefuse = call.endpoint().kind() != Endpoint.Kind.OPEN;
    Duration left = Door.LONGEST_WAIT.minusNanos(call.job().heldUpNanos());
    if (mayRefuse && left.isNegative()) {
      refuse();
      return;
    }
    turns.execute(call.job(), this);
    if (mayRefuse && !isOver) {
      since = loop.nanoTime();
      limit = loop.schedule(left, this::refuse);
    }
  }

  @Override
  public void run() {
    if (isOver) {
      return;
    }
    isOver = true;
    if (limit != null) {
      limit.cancel();
      call.job().heldUp(loop.nanoTime() - since);
    }
    begin().whenComplete(then);
  }

  private CompletableFuture<Response> begin() {
    try {
      call.job().check();
      return call.endpoint().handler().apply(call);
    } catch (RuntimeException | Error failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private void refuse() {
    isOver = true;
    var behind = new TallowException(ErrorCode.OVERLOADED, "this gateway is overloaded");
    then.accept(null, HttpRefusal.safeToRepeat(behind, call.isInfluxV2()));
  }
}
