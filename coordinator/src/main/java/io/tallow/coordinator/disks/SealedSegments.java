package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Segment;
import java.util.List;

/** Finds the segments that repair cares about. An open one is its writer's concern (S11). */
final class SealedSegments {
  private SealedSegments() {}

  /** Returns a lease's sealed segments that hold entries which somebody may still read. */
  static List<Segment> retained(ClusterState state, Lease lease) {
    if (lease.phase() != Lease.Phase.SEALED && lease.segments().size() <= 1) {
      return List.of();
    }
    long retainedFrom = state.retainedFrom(lease);
    return lease.segments().stream()
        .filter(segment -> segment.endEntry() != Segment.OPEN && !segment.withdrawn())
        .filter(segment -> segment.endEntry() > Math.max(segment.firstEntry(), retainedFrom))
        .toList();
  }
}
