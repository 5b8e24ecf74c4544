package io.tallow.coordinator.state;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One life of a storage node, and its log. It is forgotten once no region needs that log.
 *
 * @param flushedBefore none of the lease's own regions has an unflushed record before this entry
 * @param segments in order; only the last can be open
 */
public record Lease(
    long id, NodeIdentity node, Phase phase, long flushedBefore, List<Segment> segments) {

  /** A lease goes through these in order. */
  public enum Phase {
    LIVE,
    /** It can open no further segment, but its owner may still be acknowledging writes. */
    REVOKED,
    /** Its log is fenced and has its final length, so its regions may get new owners (S8). */
    SEALED
  }

  public boolean isLive() {
    return phase == Phase.LIVE;
  }

  public @Nullable Segment lastSegment() {
    return segments.isEmpty() ? null : segments.getLast();
  }

  /** One past the last entry of a sealed log. */
  public long endEntry() {
    return segments.isEmpty() ? 0 : segments.getLast().endEntry();
  }

  Lease with(Phase newPhase) {
    return new Lease(id, node, newPhase, flushedBefore, segments);
  }

  Lease with(List<Segment> newSegments) {
    return new Lease(id, node, phase, flushedBefore, List.copyOf(newSegments));
  }

  Lease flushed(long beforeEntry) {
    return new Lease(id, node, phase, Math.max(flushedBefore, beforeEntry), segments);
  }
}
