package io.tallow.coordinator.procedures;

import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.client.LogSealer;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fences a revoked lease's log and gives its regions new owners. It takes no lock, so nothing can
 * hold it up (S3, S4); whoever holds a region's lock checks the epoch at each step instead. It is
 * submitted in the entry that revokes the lease, so there is exactly one for each.
 */
public sealed interface Failover extends Task {
  String TYPE = "failover";

  static Submission<Task> of(Lease lease) {
    String subject = lease.node().name() + " (lease " + lease.id() + ")";
    return Submission.system(TYPE, subject, List.of(), new Fence(lease.id()));
  }

  long leaseId();

  @Override
  default boolean goesFirst() {
    return true;
  }

  record Fence(long leaseId) implements Failover, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Lease lease = context.state().leases().find(leaseId);
      Segment open = lease == null ? null : lease.lastSegment();
      if (lease == null || open == null || lease.phase() == Lease.Phase.SEALED) {
        return sealed(context, null);
      }
      String fence = "fence on " + open.replicas().stream().map(NodeIdentity::name).toList();
      // Every node has a failover then, and their tries would swamp the disk nodes as they start.
      if (context.fitness().isAfterBlackout() && !context.liveness().canSeal(lease)) {
        return new Outcome.Wait<>(leaseId, fence);
      }
      long retainedFrom = context.state().retainedFrom(lease);
      List<NodeIdentity> spares = context.spareFor(open);
      return context.call(
          fence,
          io ->
              new LogSealer(io.loop(), io.network(), context.state()::findIdentity)
                  .seal(open, retainedFrom, spares),
          segment -> sealed(context, context.state().readdressed(segment)));
    }

    /** An operator may have sealed the log by force in the meantime. */
    private Outcome<Task, Change> sealed(Context context, @Nullable Segment last) {
      Lease lease = context.state().leases().find(leaseId);
      return lease == null || lease.phase() == Lease.Phase.SEALED
          ? context.next(new Reassign(leaseId))
          : context.next(new Reassign(leaseId), new Change.LeaseSealed(leaseId, last));
    }
  }

  /** Each region goes live on its own. If its new owner dies too, that failover takes it on. */
  record Reassign(long leaseId) implements Failover, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      ClusterState state = context.state();
      List<Region> regions = state.regions().ownedBy(leaseId);
      List<Region> promised = state.regions().promisedTo(leaseId);
      if (regions.isEmpty()) {
        return promised.isEmpty()
            ? context.done()
            : context.waitOn(
                promised.getFirst().id(), "release of region " + promised.getFirst().id());
      }
      String node = state.leases().get(leaseId).node().name();
      boolean anywhere = !context.fitness().isAwaited(node);
      Map<Long, Long> owners =
          anywhere ? heirsOf(context, regions) : atHome(context, node, regions);
      if (owners.isEmpty()) {
        return anywhere
            ? context.waitForNodes("a storage node with room")
            : new Outcome.Wait<>(new Fitness.Usable(node), node + " to start again");
      }
      List<Change> changes = new ArrayList<>();
      owners.forEach((region, owner) -> changes.add(new Change.RegionAssigned(region, owner)));
      return owners.size() == regions.size() && promised.isEmpty()
          ? context.done(changes)
          : context.next(this, changes);
    }

    /** If the other nodes cannot hold them all, the rest wait: they would run out of memory too. */
    private static Map<Long, Long> heirsOf(Context context, List<Region> regions) {
      for (int count = regions.size(); count > 0; count /= 2) {
        Map<Long, Long> heirs = context.heirs().choose(regions.subList(0, count), _ -> true);
        if (heirs != null) {
          return heirs;
        }
      }
      return Map.of();
    }

    /** After a blackout every node has a failover waiting here, so none may search all leases. */
    private static Map<Long, Long> atHome(Context context, String name, List<Region> regions) {
      Node node = context.state().findNode(name);
      Lease home = node == null ? null : context.state().leases().findLive(node.lease());
      Map<Long, Long> owners = new LinkedHashMap<>();
      if (home != null && context.fitness().canTakeRegions(home)) {
        regions.stream()
            .limit(context.state().roomOf(home))
            .forEach(region -> owners.put(region.id(), home.id()));
      }
      return owners;
    }
  }
}
