package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Numbers each state of each log's segments, so that a disk node can say which it has. Segments
 * seldom change, and would be most of the bytes of its duties. Each term counts on from a random
 * number, so no edition of one leader is taken for another's.
 */
public final class SegmentEditions {
  private static final int SPARE = 64;

  private record Edition(long number, List<Segment> segments) {}

  private final ClusterState state;
  private final Map<Long, Edition> byLease = new HashMap<>();
  private long latest;
  private int sizeWhenPruned;

  public SegmentEditions(ClusterState state, RandomGenerator random) {
    this.state = state;
    latest = random.nextLong(Long.MAX_VALUE / 2);
  }

  long of(Lease lease) {
    Edition edition = byLease.get(lease.id());
    if (edition == null || !edition.segments.equals(lease.segments())) {
      edition = new Edition(++latest, lease.segments());
      byLease.put(lease.id(), edition);
      if (byLease.size() > 2 * sizeWhenPruned + SPARE) {
        byLease.keySet().removeIf(id -> state.leases().find(id) == null);
        sizeWhenPruned = byLease.size();
      }
    }
    return edition.number;
  }
}
