package io.tallow.coordinator.health;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Tells whether the leader's own link seems full. Such a link loses packets, so answers from many
 * hosts come late by a retransmission, and a few connections stall for many seconds. That is no
 * fault of their nodes, and each failover or hand-over would fill the link further.
 */
final class OwnLink {
  /** The least that Linux waits before it sends a packet again. */
  private static final long RETRANSMISSION = Health.SECOND / 5;

  private static final long MEMORY = 10 * Health.SECOND;
  private static final int FEW_HOSTS = 8;

  /** The hosts that were last late, oldest first. */
  private final SequencedMap<HostWatch, Long> lateAt = new LinkedHashMap<>();

  private long expectedAt = Health.NEVER;
  private long ordersAt = Health.NEVER;

  /** Every node needs the coordinators now, and the first late answers must not be misread. */
  void expectFull(long now) {
    expectedAt = now;
  }

  void filledByOrders(long now) {
    ordersAt = now;
  }

  /** Then the leader may seem slow to others, and so would its successor. */
  boolean wasFilledByOrders(long now) {
    return now - ordersAt < MEMORY;
  }

  /** An answer has come to the leader itself, so long after it was due. */
  void answered(HostWatch host, long lateBy, long now) {
    if (lateBy >= RETRANSMISSION) {
      lateAt.putLast(host, now);
      if (lateAt.size() > FEW_HOSTS + 1) {
        lateAt.pollFirstEntry();
      }
    }
  }

  boolean isExpectedFull(long now) {
    return now - expectedAt < MEMORY;
  }

  String reason(long now) {
    return isExpectedFull(now)
        ? "every node needs the coordinators"
        : "answers came late from " + lateAt.keySet().stream().map(host -> host.name).toList();
  }

  boolean seemsFull(long now) {
    return now < fullUntil();
  }

  long fullUntil() {
    long manyLateAt = lateAt.size() > FEW_HOSTS ? lateAt.firstEntry().getValue() : Health.NEVER;
    return Math.max(expectedAt, manyLateAt) + MEMORY;
  }
}
