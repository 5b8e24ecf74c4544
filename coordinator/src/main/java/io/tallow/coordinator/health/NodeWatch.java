package io.tallow.coordinator.health;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import org.jspecify.annotations.Nullable;

/** The evidence on one node, and its standing. */
final class NodeWatch {
  static final long NEVER = Long.MIN_VALUE / 2;

  final Standing standing;
  NodeIdentity identity;
  Probe.@Nullable Reply reply;

  /** When the answer to the outstanding probe is due. */
  long dueAt;

  /** From when the node counts as silent: the same, unless it has shown life in another way. */
  long silentFrom;

  /** When a witness began a try that got no answer. */
  long missedAt = NEVER;

  /** Until when its lateness is put down to its own work, which is the balancer's business. */
  long busyUntil = NEVER;

  /** Since when a storage node has said that it cannot reach its disks. */
  long uselessSince = NEVER;

  /** Whether nothing listens at the node's address. */
  boolean gone;

  /** What the evidence said at the last review. */
  Finding evidence = Finding.HEALTHY;

  NodeWatch(NodeIdentity identity, Timings timings) {
    this.identity = identity;
    standing = new Standing(timings);
  }

  /** Whether a witness has tried it in vain since its last sign of life. */
  boolean isMissed() {
    return missedAt >= silentFrom;
  }
}
