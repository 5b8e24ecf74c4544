package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Reports.Failover;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records why each lease was lost, and when all its regions served again. That is later than the
 * end of its procedure, which only assigns them.
 */
final class FailoverHistory {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverHistory.class);

  private record Unfinished(Failover failover, Queue<Long> regions, boolean isInherited) {}

  private final Workspace workspace;
  private final ClusterState state;
  private final List<Unfinished> unfinished = new ArrayList<>();

  /** Any region that was opening may stem from any failover that an earlier leader began. */
  private Queue<Long> inherited = new ArrayDeque<>();

  FailoverHistory(Workspace workspace) {
    this.workspace = workspace;
    state = workspace.state();
  }

  void start() {
    inherited = idsOf(state.regions().opening());
    for (Failover failover : state.failovers()) {
      if (failover.finishedAtMillis() == 0) {
        unfinished.add(
            new Unfinished(failover, idsOf(state.regions().ownedBy(failover.lease())), true));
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
    unfinished.add(new Unfinished(failover, idsOf(regions), false));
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

  private static Queue<Long> idsOf(List<Region> regions) {
    return new ArrayDeque<>(regions.stream().map(Region::id).toList());
  }

  private boolean finishIfServed(Unfinished watched) {
    boolean isServed =
        areServed(watched.regions()) && (!watched.isInherited() || areServed(inherited));
    if (isServed) {
      Failover done = watched.failover().finishedAt(workspace.wallClockMillis());
      workspace.change(new Change.FailoverNoted(done));
      if (done.regions() > 0) {
        LOG.info(
            "the {} regions of {} (lease {}) are open again, {} ms after the revocation",
            done.regions(),
            done.node(),
            done.lease(),
            done.finishedAtMillis() - done.startedAtMillis());
      }
    }
    return isServed;
  }

  private boolean areServed(Queue<Long> waiting) {
    while (!waiting.isEmpty() && isServedOrGone(waiting.element())) {
      waiting.remove();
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
