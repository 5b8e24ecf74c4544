package io.tallow.storage.backup;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest.RegionState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Copies objects to and from backups. A request that is repeated joins the copy that is running.
 */
public final class BackupCopies {
  /** Not the request, whose table version may differ from one try to the next. */
  private record Export(Region region, String backupId, long cut, long filedUnder) {}

  /** What a region's latest backup has found or put in its folder, and need not read again. */
  private record Checked(String backupId, Set<String> files) {}

  private record Search(
      String folder,
      List<RegionRequest.Source> regions,
      ScanPlan.Table table,
      long minTime,
      long maxTime) {}

  private final Services services;
  private final CopyMemory memory;
  private final CheckpointExports checkpoints;
  private final ArchiveExports toArchive;
  private final ArchiveImports fromArchive;
  private final RemoteFetcher fetcher;
  private final Map<Region, Checked> checked = new WeakHashMap<>();
  private final Map<Export, CompletableFuture<RegionRequest.Exported>> exports = new HashMap<>();
  private final Map<RegionRequest.Import, CompletableFuture<Done>> imports = new HashMap<>();
  private final Map<RegionRequest.FindOldest, CompletableFuture<RegionRequest.Oldest>> searches =
      new HashMap<>();

  private final Map<Search, CompletableFuture<Boolean>> rowSearches = new HashMap<>();

  public BackupCopies(Services services, Regions regions, Housekeeper housekeeper) {
    this.services = services;
    memory =
        new CopyMemory(
            services.loop(),
            HeapShare.BACKUPS.of(services.config().heap()),
            services.engine()::displaceCaches);
    var turns = new RebuildTurns(services);
    checkpoints = new CheckpointExports(services, memory, turns);
    var pace = new CopyPace(services.loop(), services.background());
    toArchive = new ArchiveExports(services, memory, pace);
    fromArchive = new ArchiveImports(services, memory, turns);
    fetcher = new RemoteFetcher(services, regions, housekeeper, fromArchive, pace);
  }

  public CompletableFuture<?> handle(ArchiveRequest<?> request) {
    return switch (request) {
      case ArchiveRequest.ArchiveLog log -> toArchive.copy(log);
      case ArchiveRequest.ArchiveRegions regions -> toArchive.copy(regions);
      case ArchiveRequest.ReadBack check -> toArchive.readBack(check);
      case ArchiveRequest.RecoverRegion recover -> fromArchive.recover(recover);
      case ArchiveRequest.FindOldestArchived find -> fromArchive.findOldest(find);
      case ArchiveRequest.SearchArchived search -> fromArchive.search(search);
      case ArchiveRequest.ReportUnfetched report ->
          CompletableFuture.completedFuture(fetcher.report(Set.copyOf(report.databaseIds())));
      case ArchiveRequest.ReadUnfetched read -> fetcher.read(read.manifests());
    };
  }

  public CompletableFuture<RegionRequest.Rebuilt> rebuild(RegionRequest.Rebuild request) {
    return checkpoints.rebuild(request);
  }

  public CompletableFuture<RegionRequest.Largest> export(RegionRequest.ExportObjects request) {
    return checkpoints.export(request);
  }

  public CompletableFuture<RegionRequest.Exported> export(
      RegionRequest.Export request, Region region, Supplier<CompletableFuture<Done>> flush) {
    BackupFolder folder = new BackupFolder(services.loop(), request.folder());
    return join(
        exports,
        new Export(region, request.backupId(), request.cut(), request.filedUnder()),
        () ->
            folder
                .checkClaim(request.backupId())
                .thenCompose(_ -> flush.get())
                .thenCompose(_ -> copyObjects(region, folder, request)));
  }

  public CompletableFuture<Done> importObject(RegionRequest.Import copy) {
    return join(
        imports,
        copy,
        () ->
            memory.fromFolder(
                copy.folder(),
                copy.mostBytes(),
                parcel ->
                    new BackupFolder(services.loop(), copy.folder())
                        .read(BackupFolder.objectFile(copy.sourceId(), copy.object()), parcel),
                bytes ->
                    services
                        .objects()
                        .put(copy.placement(), copy.regionId(), copy.object(), bytes)));
  }

  public CompletableFuture<RegionRequest.Oldest> findOldest(RegionRequest.FindOldest request) {
    return join(searches, request, () -> readManifests(request));
  }

  public CompletableFuture<RegionRequest.Searched> search(RegionRequest.SearchBackup request) {
    var key =
        new Search(
            request.folder(),
            request.regions(),
            request.plan().table(),
            request.plan().minTime(),
            request.plan().maxTime());
    return join(rowSearches, key, () -> searchInTurn(request))
        .thenApply(RegionRequest.Searched::new);
  }

  private CompletableFuture<Boolean> searchInTurn(RegionRequest.SearchBackup request) {
    CompletableFuture<Boolean> found = CompletableFuture.completedFuture(false);
    for (RegionRequest.Source region : request.regions()) {
      found =
          found.thenCompose(already ->
              already
                  ? CompletableFuture.completedFuture(true)
                  : new BackedUpRows(
                          services,
                          object ->
                              read(
                                  request.folder(),
                                  BackupFolder.objectFile(region.regionId(), object)))
                      .hasAny(KeyRange.ALL, region.manifest(), request.plan()));
    }
    return found;
  }

  private CompletableFuture<byte[]> read(String folder, String file) {
    var contents = new CompletableFuture<byte[]>();
    return memory
        .fromFolder(
            folder,
            0,
            parcel -> new BackupFolder(services.loop(), folder).read(file, parcel),
            bytes -> {
              contents.complete(bytes);
              return CompletableFuture.completedFuture(Done.DONE);
            })
        .thenCompose(_ -> contents);
  }

  static <K, R> CompletableFuture<R> join(
      Map<K, CompletableFuture<R>> running, K key, Supplier<CompletableFuture<R>> start) {
    CompletableFuture<R> work = running.get(key);
    if (work == null) {
      work = start.get();
      running.put(key, work);
      work.whenComplete((_, _) -> running.remove(key));
    }
    // A caller that gives up must not end it for the next.
    return work.copy();
  }

  private CompletableFuture<RegionRequest.Exported> copyObjects(
      Region region, BackupFolder folder, RegionRequest.Export request) {
    RegionStore.Snapshot pinned = region.store().pinObjects();
    // Newest first: the manifest is the one object that the next flush deletes despite the pin.
    List<ObjectName> objects =
        region.store().liveObjects().stream().sorted(Comparator.reverseOrder()).toList();
    var reply = new RegionRequest.Exported(region.folder().manifest(), objects);
    CompletableFuture<Done> copied = CompletableFuture.completedFuture(Done.DONE);
    for (ObjectName object : objects) {
      copied = copied.thenCompose(_ -> copy(region, folder, object, request));
    }
    return copied.whenComplete((_, _) -> pinned.close()).thenApply(_ -> reply);
  }

  /** It stops when the region has left or the backup has ended, since nobody then waits for it. */
  private CompletableFuture<Done> copy(
      Region region, BackupFolder to, ObjectName object, RegionRequest.Export request) {
    long regionId = region.spec().regionId();
    if (region.state() == RegionState.CLOSED) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "region " + regionId + " has closed");
    }
    String file = BackupFolder.objectFile(request.filedUnder(), object);
    Set<String> known = checkedFor(region, request.backupId());
    if (known.contains(file)) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    // Media decay without a sign, so each backup reads every file that it shares.
    return memory
        .toFolder(
            to.path(),
            () -> region.folder().read(object, 0, -1),
            parcel ->
                to.holds(file, parcel)
                    .thenCompose(held ->
                        held
                            ? CompletableFuture.completedFuture(Done.DONE)
                            : to.checkClaim(request.backupId())
                                .thenCompose(_ -> to.write(file, parcel))))
        .thenApply(done -> {
          known.add(file);
          return done;
        });
  }

  private Set<String> checkedFor(Region region, String backupId) {
    return checked
        .compute(
            region,
            (_, last) ->
                last != null && last.backupId().equals(backupId)
                    ? last
                    : new Checked(backupId, new HashSet<>()))
        .files();
  }

  private CompletableFuture<RegionRequest.Oldest> readManifests(RegionRequest.FindOldest request) {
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
}
