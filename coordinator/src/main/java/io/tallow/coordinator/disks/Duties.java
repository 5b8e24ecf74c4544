package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskDuties;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tells a disk node what it should hold. */
public final class Duties {
  private Duties() {}

  public static DiskDuties of(
      ClusterState state, SegmentDisks segments, CoordinatorRequest.FetchDuties request) {
    Set<Long> ids = new TreeSet<>(request.leases());
    state.leases().onDisk(request.disk()).forEach(lease -> ids.add(lease.id()));
    List<DiskDuties.LogDuty> logs = new ArrayList<>();
    Lease surplus = segments.surplusOn(request.disk());
    for (long id : ids) {
      Lease lease = state.leases().find(id);
      if (lease != null) {
        boolean misplaced = lease.equals(surplus) || segments.isMisplaced(lease, request.disk());
        logs.add(
            new DiskDuties.LogDuty(id, state.retainedFrom(lease), lease.segments(), misplaced));
      }
    }
    Node disk = state.findNode(request.disk());
    boolean draining = disk != null && disk.draining();
    return new DiskDuties(draining, logs, regions(state, request));
  }

  private static List<DiskDuties.RegionDuty> regions(
      ClusterState state, CoordinatorRequest.FetchDuties request) {
    if (request.regionIds() == null) {
      return List.of();
    }
    Set<Long> ids = new TreeSet<>(request.regionIds());
    state.regions().placedOn(request.disk()).forEach(region -> ids.add(region.id()));
    List<DiskDuties.RegionDuty> duties = new ArrayList<>();
    for (long id : ids) {
      Region region = state.regions().find(id);
      if (region != null) {
        duties.add(new DiskDuties.RegionDuty(id, state.placement(region)));
      }
    }
    return duties;
  }
}
