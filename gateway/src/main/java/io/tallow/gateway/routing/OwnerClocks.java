package io.tallow.gateway.routing;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.ClockRates;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Puts a write's deadline in terms of its owner's monotonic clock, so that the owner can drop a try
 * that was held up on its way (S9). A reading is older than its arrival, so the owner's deadline
 * passes no later than the gateway's, even if a time daemon slews both clocks. The price is that it
 * usually passes a fifth early, and that a write after a pause first asks for a reading.
 */
final class OwnerClocks {
  /** The deadline of a request that only asks for a reading, which the owner's refusal brings. */
  static final long PAST = Long.MIN_VALUE;

  /** The margin for this age takes a second off a deadline. */
  private static final long LONGEST_USE_NANOS = Duration.ofSeconds(5).toNanos();

  /** The latest reading of one process's clock. */
  static final class Clock {
    private final long bootId;
    private long theirs = PAST;
    private long arrivedAt;
    private long roundTrip;

    private Clock(long bootId) {
      this.bootId = bootId;
    }

    void heard(long reading, long now, long nanosTaken) {
      theirs = reading;
      arrivedAt = now;
      roundTrip = nanosTaken;
    }

    /** How long the node's latest answer took, in nanoseconds. */
    long roundTrip() {
      return roundTrip;
    }

    boolean isKnownAt(long now) {
      return theirs != PAST && now - arrivedAt < LONGEST_USE_NANOS;
    }

    /** The least that the owner's clock shows at a time to come. */
    long atLeast(long nanoTime) {
      return estimate(nanoTime) - (long) (Math.abs(nanoTime - arrivedAt) * ClockRates.MOST_SLEW);
    }

    /** What it shows unless a clock is being slewed. No promise may rest on this. */
    long estimate(long nanoTime) {
      return theirs + nanoTime - arrivedAt;
    }
  }

  private final Map<String, Clock> byNode = new HashMap<>();

  Clock of(NodeIdentity node) {
    Clock clock = byNode.get(node.name());
    if (clock == null || clock.bootId != node.bootId()) {
      clock = new Clock(node.bootId());
      byNode.put(node.name(), clock);
    }
    return clock;
  }
}
