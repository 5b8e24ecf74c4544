package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.RegionDuties;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
    if (request.regionIds() == null) {
      return new DiskDuties(draining, logs, List.of());
    }
    RegionDuties.Known known = stillValid(state, request.known());
    List<DiskDuties.RegionDuty> changed = new ArrayList<>();
    List<Long> unchanged = new ArrayList<>();
    for (Region region : regions(state, request.disk(), request.regionIds())) {
      int at = Collections.binarySearch(known.regionIds(), region.id());
      if (at >= 0 && known.versions().get(at) == region.contents().placementVersion()) {
        unchanged.add(region.id());
      } else {
        changed.add(new DiskDuties.RegionDuty(region.id(), state.placement(region)));
      }
    }
    return new DiskDuties(draining, logs, changed, null, unchanged);
  }

  /** A placement keeps its version when one of its disk nodes restarts or moves. */
  private static RegionDuties.Known stillValid(
      ClusterState state, RegionDuties.@Nullable Known known) {
    return known != null
            && known.disks().stream().allMatch(disk -> disk.equals(state.findIdentity(disk.name())))
        ? known
        : RegionDuties.NONE.known();
  }

  /** Those that are placed on the disk, and the others that it holds and that still exist. */
  private static List<Region> regions(ClusterState state, String disk, List<Long> held) {
    List<Region> regions = new ArrayList<>(state.regions().placedOn(disk));
    long[] placed = regions.stream().mapToLong(Region::id).toArray();
    regions.addAll(
        state
            .regions()
            .findAll(held.stream().filter(id -> Arrays.binarySearch(placed, id) < 0).toList()));
    return regions;
  }
}
