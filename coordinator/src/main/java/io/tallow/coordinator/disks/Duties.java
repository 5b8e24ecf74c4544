package io.tallow.coordinator.disks;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.PlacedRegions;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.RegionDuties;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells a disk node what it should hold. */
public final class Duties {
  private Duties() {}

  public static DiskDuties of(
      Context context,
      ClusterState state,
      SegmentDisks segments,
      SegmentEditions editions,
      CoordinatorRequest.FetchDuties request) {
    Map<Long, Lease> leases = new TreeMap<>();
    state.leases().onDisk(request.disk()).forEach(lease -> leases.put(lease.id(), lease));
    request.leases().forEach(id -> leases.computeIfAbsent(id, state.leases()::find));

    List<DiskDuties.LogDuty> logs = new ArrayList<>();
    Set<Long> knownEditions = Set.copyOf(requireNonNullElse(request.editions(), List.of()));
    Lease surplus = segments.surplusOn(request.disk());
    leases.forEach((id, lease) -> {
      boolean misplaced = lease.equals(surplus) || segments.isMisplaced(lease, request.disk());
      long edition = editions.of(lease);
      List<Segment> news = knownEditions.contains(edition) ? List.of() : lease.segments();
      logs.add(new DiskDuties.LogDuty(id, state.retainedFrom(lease), news, misplaced, edition));
    });

    Node disk = state.findNode(request.disk());
    boolean draining = disk != null && disk.draining();
    long miss = CatchingUp.missToRepair(context, state, request.disk());
    if (request.regionIds() == null) {
      return new DiskDuties(draining, logs, List.of(), null, null, miss);
    }
    RegionDuties.Known known = stillValid(state, request.known());
    List<Long> news = new ArrayList<>();
    List<Long> unchanged = new ArrayList<>(known.regionIds().size());
    PlacedRegions placed = state.regions().onDisk(request.disk());
    int at = 0;
    for (int i = 0; i < placed.size(); i++) {
      long id = placed.id(i);
      while (at < known.regionIds().size() && known.regionIds().get(at) < id) {
        at++;
      }
      boolean isKnown =
          at < known.regionIds().size()
              && known.regionIds().get(at) == id
              && known.versions().get(at) == placed.placementVersion(i);
      if (isKnown) {
        unchanged.add(known.regionIds().get(at));
      } else {
        news.add(id);
      }
    }
    // The node must also hear where the others that it holds belong, if they still exist.
    request.regionIds().stream().filter(id -> !placed.contains(id)).forEach(news::add);
    List<DiskDuties.RegionDuty> changed =
        state.regions().findAll(news).stream()
            .map(region -> new DiskDuties.RegionDuty(region.id(), state.placement(region)))
            .toList();

    return new DiskDuties(draining, logs, changed, null, unchanged, miss);
  }

  /** A placement keeps its version when one of its disk nodes restarts or moves. */
  private static RegionDuties.Known stillValid(
      ClusterState state, RegionDuties.@Nullable Known known) {
    return known != null
            && known.disks().stream().allMatch(disk -> disk.equals(state.findIdentity(disk.name())))
        ? known
        : RegionDuties.NONE.known();
  }
}
