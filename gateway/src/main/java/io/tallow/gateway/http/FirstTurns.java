package io.tallow.gateway.http;

import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests' waits for the turns in which their endpoints begin. A loop that is behind begins the
 * newest requests first, and might never reach an older one. So the wait is limited like one at the
 * {@link Door}, and ends in the same refusal, which needs no turn. Use it on the loop.
 */
final class FirstTurns {
  /** Most waits are far shorter, so they share one timer. */
  private static final Duration BETWEEN_SWEEPS = Duration.ofMillis(100);

  private final Loop loop;
  private final SharedLoop turns;
  private final Set<Wait> waits = new LinkedHashSet<>();
  private long waitingSince;
  private boolean sweeping;

  FirstTurns(Loop loop, SharedLoop turns) {
    this.loop = loop;
    this.turns = turns;
  }

  /** {@code lostNanos} is as {@link Rounds#lostSince} gives it. */
  void run(
      HttpCall call, long lostNanos, BiConsumer<@Nullable Response, @Nullable Throwable> then) {
    long now = loop.nanoTime();
    waitingSince = waits.isEmpty() ? now : waitingSince;
    // A burst's line soon ends. One that lasts is overload, and leaves no time to spare.
    boolean lasts = now - waitingSince > Router.PATIENCE.toNanos();
    var wait = new Wait(call, now - (lasts ? Math.max(0, lostNanos) : lostNanos), then);
    // A health check that failed on every gateway at once would leave the clients with none.
    boolean mayRefuse = call.endpoint().kind() != Endpoint.Kind.OPEN;
    if (mayRefuse && wait.isOverdue()) {
      wait.refuse();
      return;
    }
    turns.execute(call.job(), wait);
    if (mayRefuse && !wait.isOver) {
      waits.add(wait);
      sweepLater();
    }
  }

  private void sweepLater() {
    if (!sweeping && !waits.isEmpty()) {
      sweeping = true;
      loop.schedule(BETWEEN_SWEEPS, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    waits.stream().filter(Wait::isOverdue).toList().forEach(Wait::refuse);
    sweepLater();
  }

  private final class Wait implements Runnable {
    final HttpCall call;
    final BiConsumer<@Nullable Response, @Nullable Throwable> then;
    final long since;
    boolean isOver;

    Wait(HttpCall call, long since, BiConsumer<@Nullable Response, @Nullable Throwable> then) {
      this.call = call;
      this.since = since;
      this.then = then;
    }

    long countedNanos() {
      return Math.max(0, loop.nanoTime() - since);
    }

    boolean isOverdue() {
      return call.job().heldUpNanos() + countedNanos() > Door.LONGEST_WAIT.toNanos();
    }

    /** Returns false if it has ended before. */
    boolean end() {
      if (isOver) {
        return false;
      }
      isOver = true;
      if (!waits.isEmpty()) {
        waits.remove(this);
      }
      call.job().heldUp(countedNanos());
      return true;
    }

    @Override
    public void run() {
      if (end()) {
        begin().whenComplete(then);
      }
    }

    CompletableFuture<Response> begin() {
      try {
        call.job().check();
        return call.endpoint().handler().apply(call);
      } catch (RuntimeException | Error failure) {
        return CompletableFuture.failedFuture(failure);
      }
    }

    void refuse() {
      if (end()) {
        var behind = new TallowException(ErrorCode.OVERLOADED, "this gateway is overloaded");
        then.accept(null, HttpRefusal.safeToRepeat(behind, call.isInfluxV2()));
      }
    }
  }
}
