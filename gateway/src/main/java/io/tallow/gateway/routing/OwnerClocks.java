package io.tallow.gateway.routing;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.ClockRates;
import java.util.HashMap;
import java.util.Map;

/**
 * Puts a write's deadline in terms of its owner's monotonic clock, so that the owner can drop a try
 * that was held up on its way (S9). A reading is older than its arrival, so the owner's deadline
 * passes no later than the gateway's. The clocks need not agree, only run at about the same rate.
 */
final class OwnerClocks {
  /** What any time translates to without a reading. The owner's refusal then brings one. */
  static final long PAST = Long.MIN_VALUE;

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

    long translate(long nanoTime) {
      long span = nanoTime - arrivedAt;
      return theirs == PAST ? PAST : theirs + span - ClockRates.driftIn(span);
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
