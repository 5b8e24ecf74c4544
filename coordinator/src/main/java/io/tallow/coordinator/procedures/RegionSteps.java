package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What procedures that work on one region have in common. */
final class RegionSteps {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private RegionSteps() {}

  /** Returns a region that has an owner, or fails the procedure. */
  static Region owned(Context context, long regionId) {
    Region region = context.regions().find(regionId);
    if (region == null || region.lease() == Tenure.NO_OWNER) {
      throw unknown(regionId);
    }
    return region;
  }

  /** Returns a region that gateways know of, or fails the procedure. */
  static Region visible(Context context, long regionId) {
    Region region = owned(context, regionId);
    if (region.hidden()) {
      throw unknown(regionId);
    }
    return region;
  }

  static StorageRequest.Target target(Context context, Region region) {
    long version = context.catalog().table(region.tableId()).schema().version();
    return new StorageRequest.Target(region.id(), region.epoch(), region.tableId(), version);
  }

  /** Asks the region's owner, once there is one that has opened it. */
  static <R> Outcome<Task, Change> ask(
      Context context,
      Region region,
      String what,
      Function<StorageRequest.Target, StorageRequest<R>> request,
      Function<R, Outcome<Task, Change>> then) {
    Lease owner = context.state().leases().get(region.lease());
    if (!owner.isLive() || region.tenure().confirmedAt() == 0) {
      return context.waitOn(region.id(), "opening of region " + region.id());
    }
    StorageRequest<R> message = request.apply(target(context, region));
    return context.call(
        what + " of region " + region.id() + " on " + owner.node().name(),
        io -> io.network().call(owner.node().address(), message, CALL_TIMEOUT),
        then);
  }

  /** Has the region flushed, unless its owner says that it cannot, and goes on at the step. */
  static Outcome<Task, Change> flush(Context context, Region region, Task next) {
    return ask(
        context,
        region,
        "flush",
        target -> new StorageRequest.Flush(List.of(target), false, true),
        _ -> context.next(next));
  }

  /**
   * Whether an order to release may name who gets the rows, so that the storage nodes can finish
   * without the coordinators (S8).
   */
  static boolean mayPromise(Region region) {
    return region.tenure().stage() == Tenure.Stage.OPEN;
  }

  private static TallowException unknown(long regionId) {
    return new TallowException(ErrorCode.UNKNOWN_OBJECT, "region " + regionId + " does not exist");
  }

  /** Gives a released region back to its owner if that can serve, or else to any other. */
  static Outcome<Task, Change> reopen(Context context, Region region, Task next) {
    Long lease = ownerOrAnother(context, region);
    return lease == null
        ? context.waitForNodes("a storage node")
        : context.next(next, new Change.RegionAssigned(region.id(), lease));
  }

  /** The region's lease if it can serve, or else any that can, or else null. */
  static @Nullable Long ownerOrAnother(Context context, Region region) {
    if (context.fitness().canServe(context.state().leases().get(region.lease()))) {
      return region.lease();
    }
    OwnerChooser owners = context.owners(1);
    return owners == null ? null : owners.choose(region);
  }

  /**
   * Has regions released (S8) and flushed, and yields {@code then} while their manifests hold all
   * their rows. Until then it goes on at the step {@code again}, since a failover, a move or a
   * split may open one meanwhile.
   */
  static Outcome<Task, Change> whenAtRest(
      Context context,
      Supplier<List<Region>> wanted,
      Task again,
      Function<List<RegionRequest.HandedDown>, Outcome<Task, Change>> then,
      Supplier<Outcome<Task, Change>> ifUnflushed) {
    List<Region> regions = wanted.get();
    return context.whenConfirmed(
        regions,
        () -> {
          List<Change> releases = releases(regions);
          if (!releases.isEmpty()) {
            return context.next(again, releases);
          }
          for (Region region : regions) {
            if (region.tenure().releasedAt() == null) {
              return context.waitOn(region.id(), "release of region " + region.id());
            }
          }
          return askAll(
              context,
              regions,
              "last flush",
              target -> new RegionRequest.HandDown(target, List.of()),
              replies ->
                  epochs(wanted.get()).equals(epochs(regions))
                      ? then.apply(replies)
                      : context.next(again),
              ifUnflushed);
        });
  }

  /** Orders the release of those that have no such order yet. */
  static List<Change> releases(List<Region> regions) {
    return regions.stream()
        .filter(region -> region.tenure().goal() != RegionSpec.Goal.RELEASE)
        .<Change>map(region -> new Change.RegionReleasing(region.id()))
        .toList();
  }

  /** Asks the owners of regions that have opened. */
  static <R> Outcome<Task, Change> askAll(
      Context context,
      List<Region> regions,
      String what,
      Function<StorageRequest.Target, StorageRequest<R>> request,
      Function<List<R>, Outcome<Task, Change>> then,
      Supplier<Outcome<Task, Change>> ifAnyFails) {
    List<Function<Environment, CompletableFuture<Optional<R>>>> calls = new ArrayList<>();
    for (Region region : regions) {
      Address owner = context.state().addressOf(region.lease());
      StorageRequest<R> message = request.apply(target(context, region));
      calls.add(io ->
          io.network()
              .call(owner, message, CALL_TIMEOUT)
              .handle((reply, _) -> Optional.ofNullable(reply)));
    }
    return context.callAll(
        what + " of " + regions.size() + " regions",
        calls,
        replies ->
            replies.stream().allMatch(Optional::isPresent)
                ? then.apply(replies.stream().map(Optional::orElseThrow).toList())
                : ifAnyFails.get());
  }

  private static Map<Long, Long> epochs(List<Region> regions) {
    return regions.stream().collect(Collectors.toMap(Region::id, Region::epoch));
  }
}
