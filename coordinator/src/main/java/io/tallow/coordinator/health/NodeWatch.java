package io.tallow.coordinator.health;

import io.tallow.wire.Probe;
import org.jspecify.annotations.Nullable;

/** The leader's soft knowledge of one node. */
final class NodeWatch {
  static final long NEVER = Long.MIN_VALUE;

  /** The last good reply, or else the start of the watch: every node gets a full period. */
  long heardAt;

  final long startedAt;
  Probe.@Nullable Reply reply;

  /** Whether the last probe found that nothing listens at the node's address. */
  boolean gone;

  /** Whether a new leader has yet to send its first probe, so that silence means nothing. */
  boolean unasked;

  int failuresInARow;

  /** Since when a storage node has answered but been of no use, or {@link #NEVER}. */
  long uselessSince = NEVER;

  long silence(long now) {
    return unasked ? 0 : now - heardAt;
  }

  NodeWatch(long now) {
    heardAt = now;
    startedAt = now;
  }
}
