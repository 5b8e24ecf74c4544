package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.version.Since;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import java.util.List;

/**
 * Moves several regions from one live node to another, with the steps and Raft entries that {@link
 * MoveRegion} takes for one (S8). The target takes them over as an heir would, with no flush.
 *
 * <p>These moves can wait. So a region stays where it is if anything has happened to it meanwhile,
 * and all do if the owner does not answer or the target can no longer take them.
 */
public sealed interface MoveGroup extends Task {
  String TYPE = "move_group";

  /** The regions must have one owner. */
  static Submission<Task> of(List<Region> regions, String direction, Lease target) {
    List<Long> ids = regions.stream().map(Region::id).toList();
    List<Lock> locks = ids.stream().flatMap(id -> Locks.region(id).stream()).toList();
    String subject = "regions " + ids + " " + direction + " " + target.node().name();
    return Submission.system(
        TYPE, subject, locks, new WarmUp(ids, regions.getFirst().lease(), target.id()));
  }

  /** The target opens the regions while their owner still serves them. */
  @Since(6)
  record WarmUp(List<Long> regionIds, long owner, long target) implements MoveGroup, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> regions = movable(context);
      if (regions.isEmpty()) {
        return context.done();
      }
      Address node = context.state().addressOf(target);
      return RegionSteps.askAll(
          context,
          regions,
          "warm-up",
          region -> new RegionRequest.WarmUp(region, node),
          _ -> release(context),
          context::done);
    }

    /** The commit point. Each order names its successor, so nothing is left to decide. */
    private Outcome<Task, Change> release(Context context) {
      List<Region> regions = movable(context);
      return context.next(
          new AwaitOpen(regions.stream().map(Region::id).toList()),
          regions.stream()
              .<Change>map(region -> new Change.RegionReleasing(region.id(), target))
              .toList());
    }

    private List<Region> movable(Context context) {
      Lease next = context.state().leases().findLive(target);
      if (context.state().leases().findLive(owner) == null
          || next == null
          || !MoveRegion.canTake(context, next)) {
        return List.of();
      }
      return context.regions().findAll(regionIds).stream()
          .filter(region -> region.lease() == owner && !region.hidden())
          .filter(RegionSteps::mayPromise)
          .limit(context.state().roomOf(next))
          .toList();
    }
  }

  @Since(6)
  record AwaitOpen(List<Long> regionIds) implements MoveGroup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      for (Region region : context.regions().findAll(regionIds)) {
        if (region.lease() != Tenure.NO_OWNER
            && (region.tenure().isPromised() || region.tenure().confirmedAt() == 0)) {
          return context.waitOn(region.id(), "opening of region " + region.id());
        }
      }
      return context.done();
    }
  }
}
