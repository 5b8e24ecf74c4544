package io.tallow.storage;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.storage.backup.BackupCopies;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.upkeep.Briefer;
import io.tallow.storage.upkeep.Corrector;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.storage.upkeep.Rewriter;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** This node's part in balancing, splits, corrections, backups and restores. */
final class ProcedureWork {
  private static final Duration TIME_TO_ORDER_A_SPLIT = Duration.ofSeconds(1);

  private final Services services;
  private final Regions regions;
  private final Housekeeper housekeeper;
  private final Briefer briefer;
  private final BackupCopies copies;
  private final Corrector corrector;
  private final SnapshotKeeper snapshots;
  private final Predicate<Region> hasRoom;
  private final LongFunction<RegionRequest.LogEnd> logEnd;

  ProcedureWork(
      Services services,
      Regions regions,
      Housekeeper housekeeper,
      Briefer briefer,
      Predicate<Region> hasRoom,
      LongFunction<RegionRequest.LogEnd> logEnd) {
    this.logEnd = logEnd;
    this.hasRoom = hasRoom;
    this.briefer = briefer;
    this.services = services;
    this.regions = regions;
    this.housekeeper = housekeeper;
    copies = new BackupCopies(services, regions, housekeeper);
    snapshots = new SnapshotKeeper(services, regions);
    corrector = new Corrector(services, regions, housekeeper);
  }

  boolean isPreparing(long correctionId) {
    return corrector.isPreparing(correctionId);
  }

  CompletableFuture<?> handle(RegionRequest<?> request) {
    return switch (request) {
      case RegionRequest.ReportLoad report ->
          report.snapshot() == null
              ? CompletableFuture.completedFuture(load(report.onlyHeld()))
              : snapshots.follow(report.snapshot());
      case RegionRequest.ReportRollups report ->
          CompletableFuture.completedFuture(rollupsOf(report.regions()));
      case RegionRequest.SampleKeys sample -> {
        Region region = require(sample.region(), RegionState.SERVING);
        List<Long> keys = Arrays.stream(region.store().sampleKeys()).boxed().toList();
        yield Emptiness.isCertain(region, services)
            .thenApply(isEmpty -> new RegionRequest.Keys(isEmpty ? List.of() : keys));
      }
      case RegionRequest.WarmUp warmUp ->
          briefer.warmUp(require(warmUp.region(), RegionState.SERVING), warmUp.node());
      case RegionRequest.HandDown handDown -> handDown(handDown);
      case RegionRequest.Export export -> {
        Region region = require(export.region(), RegionState.SERVING);
        yield copies.export(export, region, () -> flush(region, Rewriter::flushForCopy));
      }
      case RegionRequest.PrepareCorrection prepare ->
          corrector.prepare(require(prepare.region(), RegionState.SERVING), prepare);
      case RegionRequest.SettleCorrection settle ->
          corrector.settle(require(settle.region(), RegionState.SERVING), settle);
      case RegionRequest.FindLogEnd find ->
          CompletableFuture.completedFuture(logEnd.apply(find.lease()));
      case RegionRequest.Rebuild rebuild -> copies.rebuild(rebuild);
      case RegionRequest.ExportObjects export -> copies.export(export);
      case RegionRequest.FindOldest find -> copies.findOldest(find);
      case RegionRequest.SearchBackup search -> copies.search(search);
      case RegionRequest.Import copy -> copies.importObject(copy);
    };
  }

  CompletableFuture<?> handle(ArchiveRequest<?> request) {
    return copies.handle(request);
  }

  private RegionRequest.RollupReport rollupsOf(List<StorageRequest.Target> targets) {
    long now = services.clock().wallNanos();
    return new RegionRequest.RollupReport(
        targets.stream()
            .flatMap(target -> Stream.ofNullable(regions.serving(target)))
            .map(region ->
                new RegionRequest.RegionRollups(
                    region.spec().regionId(),
                    region.store().progressOfRollups(region.schema(), now)))
            .toList());
  }

  private RegionRequest.Load load(boolean onlyHeld) {
    List<Region> named =
        regions.all().stream()
            .filter(region -> region.state() == RegionState.SERVING)
            .filter(region -> !onlyHeld || region.isHeld())
            .toList();
    return new RegionRequest.Load(
        named.stream().map(Region::load).toList(),
        onlyHeld ? named.stream().map(this::asHeld).toList() : null,
        null);
  }

  private RegionRequest.HeldRegion asHeld(Region region) {
    return new RegionRequest.HeldRegion(
        region.spec().regionId(), region.sealedTimes().firstOpen(), !hasRoom.test(region));
  }

  private CompletableFuture<RegionRequest.HandedDown> handDown(RegionRequest.HandDown request) {
    boolean isSplit = !request.children().isEmpty();
    boolean serves = isSplit && regions.serving(request.parent()) != null;
    Region parent = require(request.parent(), serves ? RegionState.SERVING : RegionState.RELEASED);
    return flush(parent, isSplit ? Rewriter::flushForCopy : Rewriter::flushUnlessHeld)
        .thenCompose(_ ->
            serves ? linkAndHold(parent, request.children()) : link(parent, request.children()));
  }

  /** The leader orders the split only if the manifest that was linked is still the latest. */
  private CompletableFuture<RegionRequest.HandedDown> linkAndHold(
      Region parent, List<Long> children) {
    var reply = new CompletableFuture<RegionRequest.HandedDown>();
    housekeeper
        .rewriterOf(parent)
        .holdDuring(() ->
            link(parent, children)
                .thenAccept(reply::complete)
                .thenCompose(_ -> services.loop().sleep(TIME_TO_ORDER_A_SPLIT)))
        .thenRun(() ->
            reply.completeExceptionally(
                unavailable(parent.spec().regionId(), "could not link its objects")));
    return reply;
  }

  private CompletableFuture<RegionRequest.HandedDown> link(Region parent, List<Long> children) {
    // Only UNDROP asks without children, and only it cares whether rows are left.
    return children.isEmpty()
        ? Emptiness.isCertain(parent, services)
            .thenCompose(isEmpty -> link(parent, children, isEmpty))
        : link(parent, children, false);
  }

  private CompletableFuture<RegionRequest.HandedDown> link(
      Region parent, List<Long> children, boolean isEmpty) {
    Placement placement = parent.spec().placement();
    List<ObjectName> objects = parent.store().liveObjects();
    List<ObjectName> local =
        objects.stream().filter(name -> !parent.folder().isRemote(name)).toList();
    ObjectName manifest = parent.folder().manifest();
    var reply =
        new RegionRequest.HandedDown(
            placement.version(),
            manifest,
            isEmpty || objects.stream().allMatch(object -> object.equals(manifest)),
            parent.store().storedBytes());
    long parentId = parent.spec().regionId();
    return CompletableFuture.allOf(
            children.stream()
                .map(child -> services.objects().link(placement, parentId, child, local))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reply);
  }

  private CompletableFuture<Done> flush(
      Region region, Function<Rewriter, CompletableFuture<Boolean>> how) {
    return how.apply(housekeeper.rewriterOf(region))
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
