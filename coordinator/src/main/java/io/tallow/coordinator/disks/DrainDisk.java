package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.disk.client.Replicas;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until nothing depends on a disk node that is marked as draining. Writers roll away from it
 * and {@link RestoreCopies} replaces it; this makes sure that they have finished.
 */
public sealed interface DrainDisk extends Task {
  String TYPE = "drain_disk";

  static Submission<Task> of(String node) {
    return Submission.system(TYPE, node, List.of(), new AwaitReplacement(node));
  }

  /**
   * Refuses to drain disks if too few hosts or racks would be left for the copies. A silent one may
   * wake and delete its copies, so only its removal, which has marked it already, is let through.
   */
  static void requireOtherHosts(Context context, List<Node> leaving) {
    if (leaving.stream()
        .noneMatch(node ->
            node.role() == Role.DISK
                && (!node.draining() || context.liveness().isUp(node.name())))) {
      return;
    }
    List<NodeIdentity> staying =
        context.fitness().usable(Role.DISK).stream()
            .filter(disk -> !leaving.contains(disk))
            .map(Node::identity)
            .toList();
    int left = context.domains().oneOfEach(staying).size();
    if (left < context.config().copies()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "%d copies need disk nodes on as many %s, and only %d would be left; add one first"
              .formatted(context.config().copies(), context.domains().plural(), left));
    }
  }

  record AwaitReplacement(String node) implements DrainDisk, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (!isDraining(context, node)) {
        return context.done();
      }
      int regions = context.regions().countPlacedOn(node);
      if (regions > 0) {
        return context.waitForNodes("other disk nodes to take " + regions + " regions");
      }
      for (Lease lease : context.state().leases().all()) {
        Segment last = lease.lastSegment();
        if (last != null
            && last.endEntry() == Segment.OPEN
            && Replicas.includes(last.replicas(), node)) {
          return context.waitOn(lease.id(), "the log of " + lease.node().name() + " to roll");
        }
      }
      // Its lock makes this batch wait for the last one, which may still be copying.
      return context.after(List.of(RestoreCopies.submission()), new SecureLogs(node));
    }
  }

  /** Takes the node out of sealed segments, once their other replicas are known to be whole. */
  record SecureLogs(String node) implements DrainDisk, First {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

    @Override
    public Outcome<Task, Change> run(Context context) {
      ClusterState state = context.state();
      Optional<Segment> next =
          state.leases().all().stream()
              .flatMap(lease -> SealedSegments.retained(state, lease).stream())
              .filter(segment -> Replicas.includes(segment.replicas(), node))
              .findFirst();
      return next.isPresent() && isDraining(context, node)
          ? secure(context, next.get())
          : context.next(new AwaitHandover(node), leaveSpentSegments(state));
    }

    private Outcome<Task, Change> secure(Context context, Segment segment) {
      DiskStandings disks = new DiskStandings(context);
      List<NodeIdentity> others =
          segment.replicas().stream()
              .filter(replica -> disks.of(replica.name()) == DiskStandings.Standing.USABLE)
              .toList();
      if (context.domains().oneOfEach(others).size() < context.config().fewestCopies()) {
        return context.waitForNodes("other disk nodes to take the log of lease " + segment.lease());
      }
      ClusterState state = context.state();
      long first =
          Math.max(segment.firstEntry(), state.retainedFrom(state.leases().get(segment.lease())));
      DiskRequest.CopyLog copy =
          new DiskRequest.CopyLog(
              segment.lease(),
              first,
              segment.endEntry(),
              Replicas.addresses(segment.replicas()),
              false);
      return context.call(
          "the log of lease " + segment.lease() + " to be copied",
          environment ->
              CompletableFuture.allOf(
                  others.stream()
                      .map(disk ->
                          environment
                              .network()
                              .call(disk.address(), copy.forDisk(disk), COPY_TIMEOUT))
                      .toArray(CompletableFuture<?>[]::new)),
          _ -> context.next(this, leave(context.state(), segment)));
    }

    /**
     * Empty and trimmed segments have nothing to secure, but would keep the node from being
     * removed.
     */
    private List<Change> leaveSpentSegments(ClusterState state) {
      List<Change> changes = new ArrayList<>();
      for (Lease lease : state.leases().all()) {
        List<Segment> retained = SealedSegments.retained(state, lease);
        lease.segments().stream()
            .filter(segment -> segment.endEntry() != Segment.OPEN && !retained.contains(segment))
            .filter(segment -> Replicas.includes(segment.replicas(), node))
            .forEach(segment -> changes.addAll(leave(state, segment)));
      }
      return changes;
    }

    private List<Change> leave(ClusterState state, Segment secured) {
      Lease lease = state.leases().find(secured.lease());
      return lease == null
          ? List.of()
          : lease.segments().stream()
              .filter(segment -> segment.id() == secured.id())
              .<Change>map(segment ->
                  new Change.SegmentReplicasSet(
                      lease.id(), segment.id(), Replicas.without(segment.replicas(), node)))
              .toList();
    }
  }

  /**
   * A node deletes a region's folder only once the region's disks have all that was in it. A silent
   * one cannot say so, and the other disks must then know that they lack nothing.
   */
  record AwaitHandover(String node) implements DrainDisk, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      DiskHealth health = DiskStandings.health(context.liveness(), node);
      if (!isDraining(context, node) || (health != null && health.regionFolders() == 0)) {
        return context.done();
      }
      DiskStandings disks = new DiskStandings(context);
      if (disks.of(node) != DiskStandings.Standing.LOST) {
        return context.waitForNodes(node + " to hand over its objects");
      }
      return disks.isCaughtUp(context.state().cellOf(node))
          ? context.done()
          : context.waitForNodes(node + " to answer, or the other disk nodes to catch up");
    }
  }

  private static boolean isDraining(Context context, String name) {
    Node node = context.state().findNode(name);
    return node != null && node.draining();
  }
}
