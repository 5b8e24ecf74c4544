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
import java.util.HashMap;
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
 * is refused, so the listing misses nothing that counts. Only one batch runs at a time, but repairs
 * and drains join it as they fall due. Each disk fetches the objects with the fewest copies first,
 * so nothing urgent waits for more than a few objects, however large the batch is.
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
    if (!running && !RepairPlan.first(context).changes().isEmpty()) {
      executor.submit(submission());
    }
  }

  record Place() implements RestoreCopies, First {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public Outcome<Task, Change> run(Context context) {
      RepairPlan plan = RepairPlan.first(context);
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
      RepairPlan more = RepairPlan.besides(context, transfers);
      List<Change> changes = new ArrayList<>(more.changes());
      changes.removeAll(Place.ofLoneSegments(context, changes));
      if (!changes.isEmpty()) {
        return context.next(new Fetch(more.transfers(), failures), changes);
      }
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
      if (work.isEmpty()) {
        return context.done(missesOfSilentTargets(context));
      }
      return context.call(
          "objects of " + transfers.size() + " regions to be copied",
          environment -> restore(environment.network(), work),
          whole -> after(context, whole));
    }

    /** A disk that was only silent would otherwise return without knowing what it was given. */
    private List<Change> missesOfSilentTargets(Context context) {
      List<String> silent =
          transfers.stream()
              .map(Transfer::target)
              .distinct()
              .filter(disk -> !context.liveness().isUp(disk))
              .toList();
      return silent.isEmpty() ? List.of() : List.of(new Change.CopiesMissed(silent));
    }

    /** {@code whole} says, for each disk that has answered, whether it now lacks nothing. */
    private Outcome<Task, Change> after(Context context, Map<String, Boolean> whole) {
      int failed = failures + (whole.containsValue(false) ? 1 : 0);
      List<Transfer> left = new ArrayList<>(transfers);
      left.removeIf(transfer -> whole.getOrDefault(transfer.target(), false));
      if (failed >= MOST_FAILURES) {
        left.removeIf(
            transfer -> whole.containsKey(transfer.target()) && !movesOnlyCopy(context, transfer));
      }
      if (left.isEmpty()) {
        return context.done();
      }
      return failed > MOST_FAILURES && left.equals(transfers)
          ? context.waitForNodes("the only copies of " + left.size() + " regions to arrive")
          : context.next(new Fetch(List.copyOf(left), failed));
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

    /** Fails if every disk is silent or still at work, and they are then asked again. */
    private static CompletableFuture<Map<String, Boolean>> restore(
        Network network, Map<NodeIdentity, List<RegionDuty>> work) {
      Map<String, Boolean> whole = new HashMap<>();
      List<CompletableFuture<?>> calls = new ArrayList<>();
      work.forEach((disk, regions) ->
          calls.add(
              network
                  .call(
                      disk.address(),
                      new DiskRequest.RestoreRegions(regions, disk.name()),
                      CALL_TIMEOUT)
                  .whenComplete((_, failure) -> {
                    if (failure == null
                        || !(TallowException.unwrap(failure) instanceof CallFailure)) {
                      whole.put(disk.name(), failure == null);
                    }
                  })));
      return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
          .thenApply(_ -> whole)
          .exceptionallyCompose(failure ->
              whole.isEmpty()
                  ? CompletableFuture.failedFuture(failure)
                  : CompletableFuture.completedFuture(whole));
    }
  }
}
