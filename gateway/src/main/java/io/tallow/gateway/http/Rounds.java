package io.tallow.gateway.http;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * A round is one pass of the loop through its sockets and tasks. On a starved host it can take
 * seconds, and a request loses time to rounds that no queue sees.
 *
 * <p>A burst of requests makes long rounds too, but only until it has been read. Refusing it early
 * would turn away requests that the gateway is about to serve. So the loop counts as staying behind
 * only once it has had no short round for a request's whole patience. See
 * journal/bugs/a-starved-gateway-refused-bursts.md. Use it on the loop.
 */
final class Rounds {
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(100).toNanos();

  /** A request may lose this much to a passing lag, and still end before clients give up at 5 s. */
  private static final long SPARE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private long lastRoundNanos;
  private boolean isBehind;
  private long behindSince;

  Rounds(Loop loop) {
    this.loop = loop;
  }

  /**
   * Gives the time to take off the patience of a request that has just waited for one round. If it
   * is negative, the request has that much to spare for its first turn.
   */
  long lostSince(long readAt) {
    long now = loop.nanoTime();
    long round = now - readAt;
    if (round > LONG_ROUND_NANOS && !isBehind) {
      isBehind = true;
      behindSince = readAt;
      timeNextRound();
    }
    if (isBehind && now - behindSince > Router.PATIENCE.toNanos()) {
      // It has waited for another round in its socket, and its refusal would be late by a third.
      return round + 2 * Math.min(round, lastRoundNanos);
    }
    return round - SPARE_NANOS;
  }

  /** Requests alone would not show the short rounds between two bursts. */
  private void timeNextRound() {
    long start = loop.nanoTime();
    loop.schedule(
        Duration.ZERO,
        () -> {
          lastRoundNanos = loop.nanoTime() - start;
          isBehind = lastRoundNanos > LONG_ROUND_NANOS;
          if (isBehind) {
            timeNextRound();
          }
        });
  }
}
