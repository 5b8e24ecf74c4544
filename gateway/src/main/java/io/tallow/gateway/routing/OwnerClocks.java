package io.tallow.gateway.routing;

import io.tallow.wire.NodeIdentity;
import java.util.HashMap;
import java.util.Map;

/**
 * Puts a write's deadline in terms of its owner's monotonic clock, so that the owner can drop a try
 * that was held up on its way (S9). A reading is older than its arrival, so the owner's deadline
 * passes no later than the gateway's. The clocks need not agree, only run at about the same rate.
 */
final class OwnerClocks {
  /** Twice the most by which NTP slews a clock. */
  private static final int NANOS_PER_NANO_OF_DRIFT = 1000;

  private record Reading(long bootId, long theirs, long arrivedAt, long roundTrip) {}

  private final Map<String, Reading> byNode = new HashMap<>();

  void heard(NodeIdentity node, long theirs, long now, long roundTrip) {
    byNode.put(node.name(), new Reading(node.bootId(), theirs, now, roundTrip));
  }

  /** How long the node's latest answer took, in nanoseconds. */
  long roundTrip(NodeIdentity node) {
    Reading reading = byNode.get(node.name());
    return reading == null ? 0 : reading.roundTrip();
  }

  /** Without a reading it gives a time that has passed. The owner's refusal then brings one. */
  long translate(NodeIdentity node, long nanoTime) {
    Reading reading = byNode.get(node.name());
    if (reading == null || reading.bootId() != node.bootId()) {
      return Long.MIN_VALUE;
    }
    long span = nanoTime - reading.arrivedAt();
    return reading.theirs() + span - span / NANOS_PER_NANO_OF_DRIFT;
  }
}
