package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** What procedures that work on one region have in common. */
final class RegionSteps {
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

  private RegionSteps() {}

  /** Returns the region, or fails the procedure. */
  static Region visible(Context context, long regionId) {
    Region region = context.regions().find(regionId);
    if (region == null || region.hidden()) {
      throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "region " + regionId + " does not exist");
    }
    return region;
  }

  /** Asks the owner for a flush once the region is open, and tells {@code then} if it was done. */
  static Outcome<Task, Change> flush(
      Context context, Region region, Function<Boolean, Outcome<Task, Change>> then) {
    Lease owner = context.state().leases().get(region.lease());
    if (!owner.isLive()) {
      return context.waitOn(region.id(), "failover of region " + region.id());
    }
    long version = context.catalog().table(region.tableId()).schema().version();
    var target = new StorageRequest.Target(region.id(), region.epoch(), region.tableId(), version);
    var request = new StorageRequest.Flush(List.of(target), false);
    return context.whenConfirmed(
        List.of(region),
        () ->
            context.call(
                "flush of region " + region.id() + " on " + owner.node().name(),
                io ->
                    io.network()
                        .call(owner.node().address(), request, FLUSH_TIMEOUT)
                        .handle((outcome, _) -> outcome == StorageRequest.Outcome.DONE),
                then));
  }

  /** Gives a released region to one of the leases, as a failover would. */
  static Outcome<Task, Change> assign(
      Context context, Region region, List<Lease> targets, Task next) {
    long lease = new OwnerChooser(context.regions(), targets, 1).choose(region.group());
    return context.next(next, new Change.RegionAssigned(region.id(), lease));
  }

  /** Gives a released region back to its owner if that can serve, or else to any other. */
  static Outcome<Task, Change> reopen(Context context, Region region, Task next) {
    Lease owner = context.state().leases().get(region.lease());
    List<Lease> targets =
        context.liveness().canServe(owner)
            ? List.of(owner)
            : OwnerChooser.eligible(context.state(), context.liveness());
    return targets.isEmpty()
        ? context.waitForNodes("a storage node")
        : assign(context, region, targets, next);
  }
}
