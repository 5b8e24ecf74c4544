package io.tallow.coordinator.disks;

import io.tallow.coordinator.disks.RepairPlan.Transfer;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.client.Replicas;
import io.tallow.model.TallowException;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives one batch of regions and segments new disks, and waits until those have the objects.
 *
 * <p>The placement commits before anything is listed (S14). From then on a flush under the old one
 * is refused, so the listing misses nothing that counts. Only one batch runs at a time, and each
 * disk throttles what it fetches.
 */
public sealed interface RestoreCopies extends Task {
  String TYPE = "restore_copies";
  Duration CHECK_PERIOD = Duration.ofSeconds(1);

  static Submission<Task> submission() {
    return Submission.system(TYPE, "disk nodes", List.of(Lock.exclusive("copies")), new Place());
  }

  /** Starts a batch if one is needed. */
  static void startIfNeeded(Context context, Ledger<Task> ledger, Executor<Task, Change> executor) {
    boolean running = ledger.unfinished().stream().anyMatch(other -> other.type().equals(TYPE));
    if (!running && !new RepairPlan(context).changes().isEmpty()) {
      executor.submit(submission());
    }
  }

  record Place() implements RestoreCopies, First {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public Outcome<Task, Change> run(Context context) {
      RepairPlan plan = new RepairPlan(context);
      List<Change.SegmentReplicasSet> lone = ofLoneSegments(context, plan.changes());
      if (lone.isEmpty()) {
        return context.next(new Fetch(plan.transfers(), 0), plan.changes());
      }
      // Its holder counts as up once a segment names more disks, so those get it first.
      return context.callAll(
          "the only copies of " + lone.size() + " segments to be copied",
          lone.stream().flatMap(change -> copies(context, change)).toList(),
          _ -> context.next(this, List.<Change>copyOf(ofLoneSegments(context, lone))));
    }

    private static List<Change.SegmentReplicasSet> ofLoneSegments(
        Context context, List<? extends Change> changes) {
      return changes.stream()
          .filter(Change.SegmentReplicasSet.class::isInstance)
          .map(Change.SegmentReplicasSet.class::cast)
          .filter(change -> LoneSegments.find(context, change).isPresent())
          .toList();
    }

    /** A disk that fails is named all the same. It goes on trying, and shows as catching up. */
    private static Stream<Function<Environment, CompletableFuture<Boolean>>> copies(
        Context context, Change.SegmentReplicasSet change) {
      ClusterState state = context.state();
      Segment segment = state.readdressed(LoneSegments.find(context, change).orElseThrow());
      var request =
          new DiskRequest.CopyLog(
              segment.lease(),
              Math.max(
                  segment.firstEntry(), state.retainedFrom(state.leases().get(change.lease()))),
              segment.endEntry(),
              Replicas.addresses(segment.replicas()),
              false);
      return change.replicas().stream()
          .filter(disk -> !Replicas.includes(segment.replicas(), disk.name()))
          .map(disk ->
              environment ->
                  environment
                      .network()
                      .call(disk.address(), request.forDisk(disk), COPY_TIMEOUT)
                      .handle((_, failure) -> failure == null));
    }
  }

  /**
   * A disk that cannot finish goes on trying by itself, and shows as catching up meanwhile. That
   * will not do for a region's only copy: nothing else records that it is still on the former disk.
   */
  record Fetch(List<Transfer> transfers, int failures) implements RestoreCopies, Final {
    private static final int MOST_FAILURES = 3;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Transfer> onlyCopies =
          transfers.stream().filter(transfer -> movesOnlyCopy(context, transfer)).toList();
      for (Transfer transfer : onlyCopies) {
        String former = Objects.requireNonNull(transfer.former());
        for (String disk : List.of(former, transfer.target())) {
          if (!context.liveness().isUp(disk)) {
            return context.waitForNodes(
                disk + " to answer: the only copy of region " + transfer.regionId() + " is moving");
          }
        }
      }
      Map<NodeIdentity, List<RegionDuty>> work = work(context);
      if (work.isEmpty()
          || (onlyCopies.isEmpty() && (failures >= MOST_FAILURES || givesWay(context)))) {
        return context.done();
      }
      return context.call(
          "objects of " + transfers.size() + " regions to be copied",
          environment -> restore(environment.network(), work),
          whole -> {
            if (whole) {
              return context.done();
            }
            return failures < MOST_FAILURES
                ? context.next(new Fetch(transfers, failures + 1))
                : context.waitForNodes(
                    "the only copies of " + onlyCopies.size() + " regions to arrive");
          });
    }

    /** Only balancing takes copies from a sound disk. It makes way for a repair. */
    private boolean givesWay(Context context) {
      return transfers.stream()
              .map(transfer ->
                  transfer.former() == null ? null : context.state().findNode(transfer.former()))
              .anyMatch(former -> former != null && context.liveness().isUsable(former))
          && new RepairPlan(context).isRepair();
    }

    private static boolean movesOnlyCopy(Context context, Transfer transfer) {
      Region region = context.regions().find(transfer.regionId());
      return region != null
          && region.contents().disks().size() == 1
          && transfer.former() != null
          && context.state().findNode(transfer.former()) != null;
    }

    private Map<NodeIdentity, List<RegionDuty>> work(Context context) {
      ClusterState state = context.state();
      Map<NodeIdentity, List<RegionDuty>> work = new LinkedHashMap<>();
      for (Transfer transfer : transfers) {
        Region region = state.regions().find(transfer.regionId());
        if (region != null && context.liveness().isUp(transfer.target())) {
          Placement placement = state.placement(region);
          List<NodeIdentity> sources = new ArrayList<>(placement.disks());
          if (transfer.former() != null && context.liveness().isUp(transfer.former())) {
            sources.add(state.node(transfer.former()).identity());
          }
          work.computeIfAbsent(state.node(transfer.target()).identity(), _ -> new ArrayList<>())
              .add(new RegionDuty(region.id(), new Placement(placement.version(), sources)));
        }
      }
      return work;
    }

    /**
     * Gives false if a disk gave up. Fails if one is silent or still at work, and is asked again.
     */
    private static CompletableFuture<Boolean> restore(
        Network network, Map<NodeIdentity, List<RegionDuty>> work) {
      return CompletableFuture.allOf(
              work.entrySet().stream()
                  .map(disk ->
                      network.call(
                          disk.getKey().address(),
                          new DiskRequest.RestoreRegions(disk.getValue(), disk.getKey().name()),
                          CALL_TIMEOUT))
                  .toArray(CompletableFuture<?>[]::new))
          .handle((_, failure) -> {
            if (failure != null
                && TallowException.unwrap(failure) instanceof CallFailure unanswered) {
              throw unanswered;
            }
            return failure == null;
          });
    }
  }
}
