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
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a region in two without copying its data. The owner releases it (S8), flushes what is left,
 * and links its objects into both children's folders. Each child ignores the keys of the other
 * until compaction drops them. If anything goes wrong, the parent simply opens again.
 */
public sealed interface SplitRegion extends Task {
  String TYPE = "split_region";

  /** The region is not serving while this runs, so it is tried once and briefly. */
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
      return RegionSteps.flush(context, region, new Release(regionId, region.epoch(), halves));
    }
  }

  record Release(long regionId, long epoch, List<KeyRange> halves) implements SplitRegion, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      long id = context.state().nextId();
      Family family = new Family(regionId, epoch, List.of(id, id + 1));
      Region parent = family.parent(context);
      // Other splits may have used the room since this one began.
      requireRoom(context.room(), parent);
      long ancestor = context.state().version() < SplitNote.SINCE ? 0 : parent.origin();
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
      changes.add(new Change.RegionReleasing(regionId));
      return context.next(new HandDown(family), changes);
    }
  }

  /** Ends at the commit point: one entry removes the parent and gives the children owners. */
  record HandDown(Family family) implements SplitRegion, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region parent = family.parent(context);
      if (parent.tenure().releasedAt() == null) {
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
                  reply.orElseThrow(() -> interrupted(parent.id(), "its last flush failed"))));
    }

    /** Comes after the links, so that a child with a note is whole. */
    private CompletableFuture<?> noteChildren(Context context, RegionRequest.HandedDown handed) {
      if (context.config().coordinators().size() > 1
          || context.state().version() < SplitNote.SINCE) {
        return CompletableFuture.completedFuture(handed);
      }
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

    private Outcome<Task, Change> commit(Context context, RegionRequest.HandedDown handed) {
      Region parent = family.parent(context);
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
      List<Change> changes = new ArrayList<>(List.of(new Change.RegionRemoved(parent.id())));
      for (Region child : children) {
        // The lower half stays with its group; the upper half takes its load elsewhere.
        long owner =
            elsewhere == null || child.group().equals(parent.group())
                ? home
                : elsewhere.choose(child);
        changes.add(
            new Change.RegionFilled(child.id(), handed.manifest(), owner, parent.epoch() + 1));
        changes.add(new Change.RegionShown(child.id()));
      }
      return context.next(new AwaitOpen(family.children()), changes);
    }

    @Override
    public Task rollback() {
      return new Rollback(family);
    }
  }

  record AwaitOpen(List<Long> children) implements SplitRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenConfirmed(context.regions().findAll(children), context::done);
    }
  }

  /** An order to release cannot be taken back, so the parent opens again under a new epoch. */
  record Rollback(Family family) implements SplitRegion, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Region parent = family.findParent(context);
      if (parent == null) {
        // After an accepted loss, the children may have taken the parent's place all the same.
        return context.done(
            context.regions().findAll(family.children()).stream()
                .filter(child -> child.lease() == Tenure.NO_OWNER && child.lack() == null)
                .<Change>map(child -> new Change.RegionRemoved(child.id()))
                .toList());
      }
      return parent.tenure().releasedAt() == null
          ? context.waitOn(parent.id(), "release of region " + parent.id())
          : RegionSteps.reopen(context, parent, this);
    }
  }

  private static TallowException interrupted(long regionId, String reason) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "region " + regionId + " was not split: " + reason);
  }
}
