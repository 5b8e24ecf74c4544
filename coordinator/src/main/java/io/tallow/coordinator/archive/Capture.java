package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.LeaderTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The coordinators' state just before an entry that changes the catalog, which is a checkpoint
 * (S26).
 *
 * @param millis when the leader wrote that entry
 * @param retainedFrom by lease, the first entry of its log that the checkpoint may need
 * @param writers the leases whose logs it cuts at its stamp
 */
record Capture(
    Committed.Snapshot snapshot,
    long millis,
    Map<Long, Long> retainedFrom,
    Set<Long> writers,
    LeaderTime cut) {
  static Capture of(Committed committed, Entry next) {
    ClusterState state = committed.cluster();
    Map<Long, Long> retainedFrom = new TreeMap<>();
    Set<Long> writers = new HashSet<>();
    for (Lease lease : state.leases().all()) {
      retainedFrom.put(lease.id(), state.retainedFrom(lease));
      if (lease.phase() != Lease.Phase.SEALED || state.regions().countOwnedBy(lease.id()) > 0) {
        writers.add(lease.id());
      }
    }
    return new Capture(
        committed.snapshot(), next.wallMillis(), retainedFrom, writers, requireNonNull(next.cut()));
  }

  long stamp() {
    return snapshot.cluster().index() + 1;
  }

  List<Region> regions() {
    return snapshot.cluster().regions();
  }
}
