package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Reports.Failover;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/**
 * Records why each lease was lost, and when all its regions served again. That is later than the
 * end of its procedure, which only assigns them.
 */
final class FailoverHistory {
  private record Unfinished(Failover failover, Queue<Long> regions) {}

  private final Workspace workspace;
  private final ClusterState state;
  private final List<Unfinished> unfinished = new ArrayList<>();

  FailoverHistory(Workspace workspace) {
    this.workspace = workspace;
    state = workspace.state();
  }

  /** Any region that is opening may stem from a failover that an earlier leader began. */
  void start() {
    List<Region> opening = state.regions().opening();
    for (Failover failover : state.failovers()) {
      if (failover.finishedAtMillis() == 0) {
        List<Region> regions = new ArrayList<>(state.regions().ownedBy(failover.lease()));
        regions.addAll(opening);
        follow(failover, regions);
      }
    }
    entryApplied();
  }

  void began(Lease lease, String cause) {
    workspace.priorities().failoverBegins();
    List<Region> regions = state.regions().ownedBy(lease.id());
    String node = lease.node().name();
    long now = workspace.wallClockMillis();
    long silent = workspace.liveness().outage(lease).toMillis();
    boolean known = workspace.liveness().hasWatched(lease);
    var failover =
        new Failover(
            lease.id(), node, lease.node().host(), cause, regions.size(), silent, now, 0, known);
    workspace.change(new Change.FailoverNoted(failover));
    follow(failover, regions);
  }

  void entryApplied() {
    if (!unfinished.isEmpty()) {
      workspace.term().soon(this::finishServed);
    }
  }

  private void finishServed() {
    if (unfinished.removeIf(this::finishIfServed) && unfinished.isEmpty()) {
      workspace.priorities().failoversEnded();
    }
  }

  private void follow(Failover failover, Collection<Region> regions) {
    unfinished.add(
        new Unfinished(failover, new ArrayDeque<>(regions.stream().map(Region::id).toList())));
  }

  private boolean finishIfServed(Unfinished watched) {
    Queue<Long> waiting = watched.regions();
    while (!waiting.isEmpty() && isServedOrGone(waiting.element())) {
      waiting.remove();
    }
    if (waiting.isEmpty()) {
      workspace.change(
          new Change.FailoverNoted(watched.failover().finishedAt(workspace.wallClockMillis())));
    }
    return waiting.isEmpty();
  }

  private boolean isServedOrGone(long regionId) {
    Region region = state.regions().find(regionId);
    return region == null
        || region.hidden()
        || (state.leases().findLive(region.lease()) != null && region.tenure().confirmedAt() > 0);
  }
}
