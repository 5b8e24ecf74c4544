package io.tallow.coordinator.procedures;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves a region off a live node (S8). Either end may die at any step: a failover then takes the
 * region, and the move looks at where it has ended up.
 */
public sealed interface MoveRegion extends Task {
  String TYPE = "move_region";

  /**
   * What to move.
   *
   * @param target a storage node's name, or null for any but the present one
   */
  record Move(long regionId, @Nullable String target) {
    Region region(Context context) {
      return RegionSteps.owned(context, regionId);
    }

    /** The lease that the region could go to now, if there is one. */
    @Nullable Long destination(Context context, Region region) {
      if (target == null) {
        Long reserved = context.reservations().leaseFor(region);
        return reserved != null && ifUsable(context, region, reserved) != null
            ? reserved
            : nextOwner(context, region);
      }
      Node node = context.state().findNode(target);
      return node == null ? null : ifUsable(context, region, node.lease());
    }

    private static @Nullable Long ifUsable(Context context, Region region, long leaseId) {
      Lease lease = context.state().leases().findLive(leaseId);
      return lease != null
              && context.fitness().canServe(lease)
              && (!context.state().isDraining(lease) || isLargerWhileHeld(context, region, lease))
              && context.state().roomOf(lease) > 0
              && mayGoTo(context, region, lease)
          ? lease.id()
          : null;
    }

    /** It may be the only node that can open the region, and serving comes before a drain. */
    private static boolean isLargerWhileHeld(Context context, Region region, Lease target) {
      ClusterState state = context.state();
      Lease owner = state.leases().findLive(region.lease());
      return region.isFlushHeld()
          && owner != null
          && state.memoryOf(target) > state.memoryOf(owner);
    }

    void requireTarget(Context context, Region region) {
      if (destination(context, region) == null) {
        String which = target == null ? "no other storage node is" : target + " is not";
        String needs =
            needsItsOwnersMemory(context, region)
                ? " with as much memory as the owner, which the region needs while its flush is held back"
                : "";
        throw new TallowException(
            ErrorCode.INVALID_VALUE, which + " a usable storage node" + needs);
      }
    }
  }

  static Submission<Task> of(long regionId, @Nullable String target) {
    String subject = "region " + regionId + (target == null ? "" : " to " + target);
    Task first = new Flush(new Move(regionId, target));
    return Submission.system(TYPE, subject, Locks.region(regionId), first);
  }

  /** Moves a region that has not opened. It takes no lock, since a holder may be waiting for it. */
  static Submission<Task> unopened(Region region) {
    Task first = new Release(new Move(region.id(), null), region.epoch());
    return Submission.system(
        TYPE, "region " + region.id() + ", which does not open", List.of(), first);
  }

  /** Moves a region off an owner that is in trouble, and so does not wait for it to flush. */
  static Submission<Task> evacuating(Region region) {
    Task first = new Release(new Move(region.id(), null), region.epoch());
    String subject = "region " + region.id() + ", whose owner is in doubt";
    return Submission.system(TYPE, subject, Locks.region(region.id()), first);
  }

  /**
   * Moves a region to a node that takes it over as an heir would, log and all. A flush would wait
   * long on a busy owner.
   */
  static Submission<Task> unflushed(Region region, String direction, String node) {
    Task first = new WarmUp(new Move(region.id(), node), region.epoch());
    String subject = "region " + region.id() + " " + direction + " " + node;
    return Submission.system(TYPE, subject, Locks.region(region.id()), first);
  }

  /** Where a region goes if no target is named: to a lease that is at ease, if there is one. */
  static @Nullable Long nextOwner(Context context, Region region) {
    Predicate<Lease> other =
        lease -> lease.id() != region.lease() && mayGoTo(context, region, lease);
    for (Predicate<Lease> wanted : List.of(other.and(context.fitness()::isAtEase), other)) {
      Map<Long, Long> next = context.heirs().choose(List.of(region), wanted);
      if (next != null) {
        return next.get(region.id());
      }
    }
    return null;
  }

  /** Every move obeys this, since a smaller node may need a flush in order to open the region. */
  static boolean mayGoTo(Context context, Region region, Lease target) {
    ClusterState state = context.state();
    return !needsItsOwnersMemory(context, region)
        || state.memoryOf(target) >= state.memoryOf(state.leases().get(region.lease()));
  }

  /** A region that its owner cannot open either has nothing to lose. */
  static boolean needsItsOwnersMemory(Context context, Region region) {
    return region.isFlushHeldAt(NANOSECONDS.toMillis(context.wallNanos()))
        && !region.awaitsHeldFlush();
  }

  /**
   * A flush first leaves the next owner little to replay. One that takes long is not waited for.
   */
  record Flush(Move move) implements MoveRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = move.region(context);
      Lease owner = context.state().leases().get(region.lease());
      if (owner.isLive() && owner.node().name().equals(move.target())) {
        return context.done();
      }
      move.requireTarget(context, region);
      if (!owner.isLive() || region.tenure().confirmedAt() == 0) {
        return context.waitOn(region.id(), "opening of region " + region.id());
      }
      Task warmUp = new WarmUp(move, region.epoch());
      return RegionSteps.askAll(
          context,
          List.of(region),
          "flush",
          target -> new StorageRequest.Flush(List.of(target), false, true),
          _ -> context.next(warmUp),
          () -> context.next(warmUp));
    }
  }

  /** The next owner fetches what queries will want, while the present one still serves them. */
  record WarmUp(Move move, long epoch) implements MoveRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = move.region(context);
      Long next = move.destination(context, region);
      Task release = new Release(move, epoch);
      if (next == null
          || region.epoch() != epoch
          || region.tenure().goal() != RegionSpec.Goal.SERVE) {
        return context.next(release);
      }
      Address node = context.state().leases().get(next).node().address();
      return RegionSteps.ask(
          context,
          region,
          "warm-up",
          target -> new RegionRequest.WarmUp(target, node),
          _ -> context.next(release));
    }
  }

  /** The commit point: an order to release cannot be taken back. */
  record Release(Move move, long epoch) implements MoveRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = move.region(context);
      if (region.epoch() != epoch) {
        return underNewOwner(context, move);
      }
      move.requireTarget(context, region);
      return context.next(
          new Reassign(move, epoch),
          new Change.RegionReleasing(region.id(), successor(context, region)));
    }

    private long successor(Context context, Region region) {
      Long lease = RegionSteps.mayPromise(region) ? move.destination(context, region) : null;
      return lease == null || lease == region.lease() ? 0 : lease;
    }
  }

  record Reassign(Move move, long epoch) implements MoveRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = context.regions().find(move.regionId());
      if (region == null) {
        return context.done();
      }
      if (region.epoch() != epoch) {
        return underNewOwner(context, move);
      }
      if (region.tenure().releasedAt() == null) {
        return context.waitOn(region.id(), "release of region " + region.id());
      }
      Long lease = move.destination(context, region);
      if (lease != null) {
        return context.next(
            new AwaitOpen(region.id()), new Change.RegionAssigned(region.id(), lease));
      }
      // The target has gone. Serving comes first; the next step then reports the failure.
      return RegionSteps.reopen(context, region, new Flush(move));
    }
  }

  record AwaitOpen(long regionId) implements MoveRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> region = context.regions().findAll(List.of(regionId));
      // One that did not open is released again, and is not serving although that is confirmed.
      return region.stream().anyMatch(r -> r.tenure().goal() == RegionSpec.Goal.RELEASE)
          ? context.waitOn(regionId, "another owner for region " + regionId)
          : context.whenConfirmed(region, context::done);
    }
  }

  private static Outcome<Task, Change> underNewOwner(Context context, Move move) {
    Lease owner = context.state().leases().findLive(context.regions().get(move.regionId()).lease());
    boolean hasArrived =
        move.target() == null || (owner != null && owner.node().name().equals(move.target()));
    return context.next(hasArrived ? new AwaitOpen(move.regionId()) : new Flush(move));
  }
}
