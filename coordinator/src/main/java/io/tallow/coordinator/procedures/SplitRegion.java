package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Contents;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.disk.client.ReplicatedObjects;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Codec;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a region in two without copying its data. The owner flushes, and links its objects into both
 * children's folders. Each child ignores the keys of the other until compaction drops them.
 *
 * <p>The parent serves meanwhile. The order to release it then names the children's owners, which
 * replay what it has logged since that flush, with or without the coordinators (S8). Where no such
 * promise may be made, the parent is released first, and opens again if anything goes wrong.
 */
public sealed interface SplitRegion extends Task {
  String TYPE = "split_region";

  /**
   * The region can commit no flush while this runs, and may not be serving, so it is tried once and
   * briefly.
   */
  Duration HAND_DOWN_TIMEOUT = Duration.ofSeconds(3);

  static Submission<Task> of(long regionId) {
    return Submission.system(
        TYPE, "region " + regionId, Locks.region(regionId), new ChooseKey(regionId));
  }

  private static void requireRoom(CatalogRoom room, Region region) {
    int siblings = room.state().regions().countOfTable(region.tableId());
    CatalogLimits.checkCount("regions in a table", siblings + 1L, CatalogLimits.REGIONS);
    room.require(region.databaseId(), CatalogBytes.REGION);
  }

  /** A parent at one epoch, and its two hidden children. */
  record Family(long parentId, long epoch, List<Long> children) {
    /** The parent, unless a failover or a schema change has taken it since. */
    @Nullable Region findParent(Context context) {
      Region parent = context.regions().find(parentId);
      return parent != null && !parent.hidden() && parent.epoch() == epoch ? parent : null;
    }

    Region parent(Context context) {
      Region parent = findParent(context);
      if (parent == null) {
        throw interrupted(parentId, "it failed over or was dropped");
      }
      return parent;
    }
  }

  record ChooseKey(long regionId) implements SplitRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = RegionSteps.visible(context, regionId);
      requireRoom(context.room(), region);
      return RegionSteps.ask(
          context,
          region,
          "keys",
          RegionRequest.SampleKeys::new,
          sample ->
              context.next(new Flush(regionId, SplitPoint.halves(region.range(), sample.keys()))));
    }
  }

  /** A flush first leaves little to flush while the region is not serving. */
  record Flush(long regionId, List<KeyRange> halves) implements SplitRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region region = RegionSteps.visible(context, regionId);
      return RegionSteps.flush(context, region, new Prepare(regionId, region.epoch(), halves));
    }
  }

  record Prepare(long regionId, long epoch, List<KeyRange> halves) implements SplitRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      long id = context.state().nextId();
      Family family = new Family(regionId, epoch, List.of(id, id + 1));
      Region parent = family.parent(context);
      // Other splits may have used the room since this one began.
      requireRoom(context.room(), parent);
      long ancestor = parent.origin();
      List<Change> changes = new ArrayList<>();
      for (KeyRange half : halves) {
        changes.add(
            new Change.RegionPrepared(
                id++,
                parent.tableId(),
                half,
                Tenure.NO_OWNER,
                parent.contents().disks(),
                ancestor));
      }
      if (!RegionSteps.mayPromise(parent)) {
        changes.add(new Change.RegionReleasing(regionId));
      }
      return context.next(new HandDown(family), changes);
    }
  }

  /** Ends at the commit point: one entry gives the children owners, or promises to. */
  record HandDown(Family family) implements SplitRegion, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region parent = family.parent(context);
      RegionSpec.Goal goal = parent.tenure().goal();
      if (goal == RegionSpec.Goal.RELEASE && parent.tenure().releasedAt() == null) {
        return context.waitOn(parent.id(), "release of region " + parent.id());
      }
      Address owner = context.state().addressOf(parent.lease());
      var request =
          new RegionRequest.HandDown(RegionSteps.target(context, parent), family.children());
      return context.call(
          "last flush of region " + parent.id(),
          io ->
              io.network()
                  .call(owner, request, HAND_DOWN_TIMEOUT)
                  .thenCompose(handed -> noteChildren(context, handed).thenApply(_ -> handed))
                  .handle((reply, _) -> Optional.ofNullable(reply)),
          reply ->
              commit(
                  context,
                  goal,
                  reply.orElseThrow(() -> interrupted(parent.id(), "its last flush failed"))));
    }

    /** Comes after the links, so that a child with a note is whole. */
    private CompletableFuture<?> noteChildren(Context context, RegionRequest.HandedDown handed) {
      Region parent = family.parent(context);
      Table table = context.catalog().table(parent.tableId());
      Loop loop = context.environment().loop();
      var objects = new ReplicatedObjects(loop, context.environment().network());
      List<CompletableFuture<?>> puts = new ArrayList<>();
      for (Region child : context.regions().findAll(family.children())) {
        var note =
            new SplitNote(
                table.id(),
                table.truncations(),
                parent.origin(),
                child.range(),
                family.epoch() + 1,
                handed.manifest());
        puts.add(
            objects.put(
                context.state().placement(child), child.id(), SplitNote.NAME, Codec.encode(note)));
      }
      return CompletableFuture.anyOf(
          CompletableFuture.allOf(puts.toArray(CompletableFuture<?>[]::new)),
          loop.sleep(HAND_DOWN_TIMEOUT)
              .thenRun(() -> {
                throw interrupted(family.parentId(), "its disks are silent");
              }));
    }

    private Outcome<Task, Change> commit(
        Context context, RegionSpec.Goal goal, RegionRequest.HandedDown handed) {
      Region parent = family.parent(context);
      if (parent.tenure().goal() != goal) {
        throw interrupted(parent.id(), "it is being moved");
      }
      Contents contents = parent.contents();
      List<Region> children = family.children().stream().map(context.regions()::get).toList();
      Contents untouched = Contents.empty(contents.disks());
      if (contents.placementVersion() != handed.placementVersion()
          || !Objects.equals(contents.manifest(), handed.manifest())
          || children.stream().anyMatch(child -> !child.contents().equals(untouched))) {
        throw interrupted(parent.id(), "its objects were moved meanwhile"); // S14
      }
      Long home = RegionSteps.ownerOrAnother(context, parent);
      if (home == null) {
        throw interrupted(parent.id(), "no storage node is usable");
      }
      OwnerChooser elsewhere = context.owners(lease -> lease.id() != home, children.size());
      // The lower half stays with its group; the upper half takes its load elsewhere.
      List<Long> owners =
          children.stream()
              .map(child ->
                  elsewhere == null || child.group().equals(parent.group())
                      ? home
                      : elsewhere.choose(child))
              .toList();
      Task next = new AwaitOpen(family.children());
      if (goal == RegionSpec.Goal.SERVE) {
        return context.next(
            next, new Change.RegionSplitting(parent.id(), family.children(), owners));
      }
      List<Change> changes = new ArrayList<>(List.of(new Change.RegionRemoved(parent.id())));
      for (int i = 0; i < children.size(); i++) {
        long id = children.get(i).id();
        changes.add(
            new Change.RegionFilled(id, handed.manifest(), owners.get(i), parent.epoch() + 1));
        changes.add(new Change.RegionShown(id));
      }
      return context.next(next, changes);
    }

    @Override
    public Task rollback() {
      return new Rollback(family);
    }
  }

  record AwaitOpen(List<Long> children) implements SplitRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> regions = context.regions().findAll(children);
      for (Region child : regions) {
        if (child.lease() == Tenure.NO_OWNER && child.tenure().isPromised()) {
          return context.waitOn(child.id(), "release of the parent of region " + child.id());
        }
      }
      return context.whenConfirmed(regions, () -> context.done(removeUnused(context, children)));
    }
  }

  /** An order to release cannot be taken back, so the parent opens again under a new epoch. */
  record Rollback(Family family) implements SplitRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region parent = family.findParent(context);
      if (parent == null || parent.tenure().goal() == RegionSpec.Goal.SERVE) {
        return context.done(removeUnused(context, family.children()));
      }
      return parent.tenure().releasedAt() == null
          ? context.waitOn(parent.id(), "release of region " + parent.id())
          : RegionSteps.reopen(context, parent, this);
    }
  }

  /**
   * Removes the children that have never had an owner. After an accepted loss, they may have taken
   * the parent's place though the split rolls back.
   */
  private static List<Change> removeUnused(Context context, List<Long> children) {
    return context.regions().findAll(children).stream()
        .filter(child -> child.lease() == Tenure.NO_OWNER && child.lack() == null)
        .filter(child -> context.catalog().table(child.tableId()).dropped() == null)
        .<Change>map(child -> new Change.RegionRemoved(child.id()))
        .toList();
  }

  private static TallowException interrupted(long regionId, String reason) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "region " + regionId + " was not split: " + reason);
  }
}
