package io.tallow.storage;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.RegionState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This node's part in balancing, splits, backups and restores. */
final class ProcedureWork {
  private final Services services;
  private final Regions regions;
  private final Housekeeper housekeeper;
  private final Briefer briefer;

  ProcedureWork(Services services, Regions regions, Housekeeper housekeeper, Briefer briefer) {
    this.briefer = briefer;
    this.services = services;
    this.regions = regions;
    this.housekeeper = housekeeper;
  }

  CompletableFuture<?> handle(RegionRequest<?> request) {
    return switch (request) {
      case RegionRequest.ReportLoad _ -> CompletableFuture.completedFuture(load());
      case RegionRequest.SampleKeys sample -> {
        long[] keys = require(sample.region(), RegionState.SERVING).store().sampleKeys();
        yield CompletableFuture.completedFuture(
            new RegionRequest.Keys(Arrays.stream(keys).boxed().toList()));
      }
      case RegionRequest.WarmUp warmUp ->
          briefer.warmUp(require(warmUp.region(), RegionState.SERVING), warmUp.node());
      case RegionRequest.HandDown handDown -> handDown(handDown);
      case RegionRequest.Export export -> export(export);
      case RegionRequest.FindOldest find -> findOldest(find);
      case RegionRequest.Import copy ->
          new BackupFolder(services.loop(), copy.folder())
              .read(BackupFolder.objectFile(copy.sourceId(), copy.object()))
              .thenCompose(bytes ->
                  services.objects().put(copy.placement(), copy.regionId(), copy.object(), bytes));
    };
  }

  private RegionRequest.Load load() {
    return new RegionRequest.Load(
        regions.all().stream()
            .filter(region -> region.state() == RegionState.SERVING)
            .map(Region::load)
            .toList());
  }

  private CompletableFuture<RegionRequest.HandedDown> handDown(RegionRequest.HandDown request) {
    Region parent = require(request.parent(), RegionState.RELEASED);
    return flush(parent)
        .thenCompose(_ -> {
          Placement placement = parent.spec().placement();
          List<ObjectName> objects = parent.store().liveObjects();
          ObjectName manifest = parent.folder().manifest();
          var reply =
              new RegionRequest.HandedDown(
                  placement.version(),
                  manifest,
                  objects.stream().allMatch(object -> object.equals(manifest)));
          long parentId = request.parent().regionId();
          return CompletableFuture.allOf(
                  request.children().stream()
                      .map(child -> services.objects().link(placement, parentId, child, objects))
                      .toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> reply);
        });
  }

  private CompletableFuture<RegionRequest.Exported> export(RegionRequest.Export request) {
    Region region = require(request.region(), RegionState.SERVING);
    BackupFolder folder = new BackupFolder(services.loop(), request.folder());
    return folder
        .checkClaim(request.backupId())
        .thenCompose(_ -> flush(region))
        .thenCompose(_ -> copyObjects(region, folder));
  }

  private CompletableFuture<RegionRequest.Exported> copyObjects(
      Region region, BackupFolder folder) {
    RegionStore.Snapshot pinned = region.store().pin();
    // Newest first: the manifest is the one object that the next flush deletes despite the pin.
    List<ObjectName> objects =
        region.store().liveObjects().stream().sorted(Comparator.reverseOrder()).toList();
    var reply = new RegionRequest.Exported(region.folder().manifest(), objects);
    CompletableFuture<Done> copied = CompletableFuture.completedFuture(Done.DONE);
    for (ObjectName object : objects) {
      copied = copied.thenCompose(_ -> copy(region, object, folder));
    }
    return copied.whenComplete((_, _) -> pinned.close()).thenApply(_ -> reply);
  }

  private static CompletableFuture<Done> copy(Region region, ObjectName object, BackupFolder to) {
    String file = BackupFolder.objectFile(region.spec().regionId(), object);
    return to.has(file)
        .thenCompose(present ->
            present
                ? CompletableFuture.completedFuture(Done.DONE)
                : region.folder().read(object, 0, -1).thenCompose(b -> to.write(file, b)));
  }

  private CompletableFuture<RegionRequest.Oldest> findOldest(RegionRequest.FindOldest request) {
    BackupFolder folder = new BackupFolder(services.loop(), request.folder());
    CompletableFuture<Long> oldest = CompletableFuture.completedFuture(Long.MAX_VALUE);
    for (RegionRequest.Source region : request.regions()) {
      String file = BackupFolder.objectFile(region.regionId(), region.manifest());
      oldest =
          oldest.thenCompose(soFar ->
              folder
                  .read(file)
                  .thenApply(bytes ->
                      Math.min(soFar, services.engine().oldestTime(region.manifest(), bytes))));
    }
    return oldest.thenApply(RegionRequest.Oldest::new);
  }

  private CompletableFuture<Done> flush(Region region) {
    return housekeeper
        .rewriterOf(region)
        .flushUnlessHeld()
        .thenApply(committed -> {
          if (!committed || region.state() == RegionState.CLOSED) {
            throw unavailable(region.spec().regionId(), "could not flush");
          }
          return Done.DONE;
        });
  }

  private Region require(StorageRequest.Target target, RegionState state) {
    Region region = regions.find(target);
    if (region == null || region.state() != state || !region.hasOpened()) {
      throw unavailable(target.regionId(), "is not " + state + " here");
    }
    return region;
  }

  private static TallowException unavailable(long regionId, String reason) {
    return new TallowException(ErrorCode.UNAVAILABLE, "region " + regionId + " " + reason);
  }
}
