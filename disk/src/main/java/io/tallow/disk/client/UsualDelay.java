package io.tallow.disk.client;

import java.time.Duration;

/** How long one kind of request has lately taken, and so when a second copy is worth sending. */
final class UsualDelay {
  /** By Markov's inequality, at most one request in this many takes so many times the mean. */
  private static final int TIMES = 4;

  private final long leastNanos;
  private final long mostNanos;
  private long usualNanos;

  UsualDelay(Duration firstLimit, Duration leastLimit, Duration mostLimit) {
    leastNanos = leastLimit.toNanos();
    mostNanos = mostLimit.toNanos();
    usualNanos = firstLimit.toNanos() / TIMES;
  }

  void add(long nanos) {
    usualNanos += (Math.min(nanos, mostNanos) - usualNanos) / 8;
  }

  /** A request that has waited for this long is late. */
  long limitNanos() {
    return Math.clamp(TIMES * usualNanos, leastNanos, mostNanos);
  }
}
