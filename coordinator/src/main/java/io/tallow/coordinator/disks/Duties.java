package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.PlacedRegions;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.RegionDuties;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tells a disk node what it should hold. */
public final class Duties {
  /** Equal for as long as the same regions are on a disk, with the same placements. */
  private record RegionsState(long placedChanges, int diskChanges) {}

  private record LogState(long lease, List<Segment> segments) {}

  private final Context context;
  private final ClusterState state;
  private final SegmentDisks segments;
  private final Editions logEditions;
  private final Editions regionEditions;

  /** {@code state} is the committed one. */
  public Duties(
      Context context, ClusterState state, SegmentDisks segments, RandomGenerator random) {
    this.context = context;
    this.state = state;
    this.segments = segments;
    logEditions = new Editions(state, random);
    regionEditions = new Editions(state, random);
  }

  public DiskDuties of(FetchDuties request) {
    Node disk = state.findNode(request.disk());
    boolean draining = disk != null && disk.draining();
    long miss = CatchingUp.missToRepair(context, state, request.disk());
    List<Long> held = request.regionIds();
    if (held == null) {
      List<LogDuty> logs = logsOf(request);
      long edition =
          logEditions.of(
              request.disk(),
              logs.stream().map(log -> new LogState(log.lease(), log.segments())).toList());
      if (edition == request.edition()) {
        logs.replaceAll(log -> log.with(List.of()));
      }
      long removals = state.regions().onDisk(request.disk()).removals();
      return new DiskDuties(draining, logs, List.of(), null, null, miss, edition, removals);
    }
    PlacedRegions placed = state.regions().onDisk(request.disk());
    long edition =
        regionEditions.of(request.disk(), new RegionsState(placed.changes(), state.diskChanges()));
    // The node must also hear where the others that it holds belong, if they still exist.
    List<Long> news = new ArrayList<>();
    held.stream().filter(id -> !placed.contains(id)).forEach(news::add);
    List<Long> unchanged = request.edition() == 0 ? compare(placed, request, news) : null;
    List<DiskDuties.RegionDuty> changed =
        state.regions().findAll(news).stream()
            .map(region -> new DiskDuties.RegionDuty(region.id(), state.placement(region)))
            .toList();
    return new DiskDuties(draining, List.of(), changed, null, unchanged, miss, edition, 0);
  }

  private List<LogDuty> logsOf(FetchDuties request) {
    Map<Long, Lease> leases = new TreeMap<>();
    state.leases().onDisk(request.disk()).forEach(lease -> leases.put(lease.id(), lease));
    request.leases().forEach(id -> leases.computeIfAbsent(id, state.leases()::find));

    List<LogDuty> logs = new ArrayList<>();
    Lease surplus = segments.surplusOn(request.disk());
    leases.forEach((id, lease) -> {
      boolean misplaced = lease.equals(surplus) || segments.isMisplaced(lease, request.disk());
      logs.add(new LogDuty(id, state.retainedFrom(lease), lease.segments(), misplaced));
    });
    return logs;
  }

  /** Gives the placed regions that the node knows, and adds the others to {@code news}. */
  private List<Long> compare(PlacedRegions placed, FetchDuties request, List<Long> news) {
    RegionDuties.Known known = stillValid(request.known());
    List<Long> unchanged = new ArrayList<>(known.regionIds().size());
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
    return unchanged;
  }

  /** A placement keeps its version when one of its disk nodes restarts or moves. */
  private RegionDuties.Known stillValid(RegionDuties.@Nullable Known known) {
    return known != null
            && known.disks().stream().allMatch(disk -> disk.equals(state.findIdentity(disk.name())))
        ? known
        : RegionDuties.NONE.known();
  }
}
