package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.disk.SharedLog;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.Parcel;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.storage.region.CheckpointedRegion;
import io.tallow.storage.region.CheckpointedRegion.Flushed;
import io.tallow.storage.region.CheckpointedRegion.Outlet;
import io.tallow.storage.region.Services;
import io.tallow.wire.ArchiveRequest.FindOldestArchived;
import io.tallow.wire.ArchiveRequest.RecoverRegion;
import io.tallow.wire.ArchiveRequest.Recovered;
import io.tallow.wire.ArchiveRequest.SearchArchived;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionCheckpoint;
import io.tallow.wire.RegionRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A storage node's part in a restore from an archive, which it only reads. */
final class ArchiveImports {
  private record Recovery(long regionId, Placement placement) {}

  /** A question about one table of one checkpoint. */
  private record Question(String folder, long stamp, long firstRegion, List<?> terms) {}

  private final Services services;
  private final CopyMemory memory;
  private final RebuildTurns turns;
  private final ArchiveReads reads;
  private final Map<Recovery, CompletableFuture<Recovered>> recoveries = new HashMap<>();
  private final Map<Question, CompletableFuture<Long>> oldestTimes = new HashMap<>();
  private final Map<Question, CompletableFuture<Boolean>> searches = new HashMap<>();

  ArchiveImports(Services services, CopyMemory memory, RebuildTurns turns) {
    this.services = services;
    this.memory = memory;
    this.turns = turns;
    reads = new ArchiveReads(services.loop());
  }

  CompletableFuture<Recovered> recover(RecoverRegion request) {
    var source = new Source(request.folder(), request.source());
    source.attaches = request.attaches();
    return BackupCopies.join(
        recoveries,
        new Recovery(request.regionId(), request.placement()),
        () ->
            source
                .rebuild(
                    Outlet.storing(services, (name, bytes) -> put(request, name, bytes)),
                    flushed -> storeMade(request, flushed))
                .thenCompose(contents -> copyOlder(request, source, contents)));
  }

  /** Gives the manifest, and the objects that are yet to be copied. */
  private CompletableFuture<RegionRequest.Exported> storeMade(
      RecoverRegion request, Flushed flushed) {
    CompletableFuture<Done> stored = completedFuture(Done.DONE);
    for (var object : flushed.made().entrySet()) {
      stored = stored.thenCompose(_ -> put(request, object.getKey(), object.getValue()));
    }
    var older =
        new RegionRequest.Exported(
            flushed.contents().manifest(),
            flushed.older().stream()
                .filter(name -> !request.attaches() || name.equals(flushed.contents().manifest()))
                .toList());
    return stored.thenApply(_ -> older);
  }

  private CompletableFuture<Recovered> copyOlder(
      RecoverRegion request, Source source, RegionRequest.Exported older) {
    CompletableFuture<Done> copied = completedFuture(Done.DONE);
    for (ObjectName name : older.objects()) {
      Place place = source.placeOf(name);
      copied =
          copied.thenCompose(_ -> copy(source.folder, place, bytes -> put(request, name, bytes)));
    }
    return copied.thenApply(_ -> new Recovered(older.manifest()));
  }

  /** Reads and verifies a whole object, which takes memory until it is stored. */
  CompletableFuture<Done> copy(
      ArchiveFolder folder, Place place, Function<byte[], CompletableFuture<Done>> store) {
    return memory.fromFolder(
        folder.files().path(),
        place.length(),
        parcel ->
            place.length() > ArchiveReads.BLOCK_BYTES
                ? folder.read(place, parcel)
                : reads.read(folder, place),
        store);
  }

  private CompletableFuture<Done> put(RecoverRegion request, ObjectName name, byte[] bytes) {
    return services.objects().put(request.placement(), request.regionId(), name, bytes);
  }

  CompletableFuture<RegionRequest.Oldest> findOldest(FindOldestArchived request) {
    RegionCheckpoint any = request.regions().getFirst().checkpoint();
    return BackupCopies.join(
            oldestTimes,
            new Question(request.folder(), any.stamp(), any.regionId(), List.of()),
            () -> {
              CompletableFuture<Long> oldest = completedFuture(Long.MAX_VALUE);
              for (Archived.Region region : request.regions()) {
                oldest =
                    oldest.thenCompose(soFar ->
                        new Source(request.folder(), region)
                            .oldestTime()
                            .thenApply(time -> Math.min(soFar, time)));
              }
              return oldest;
            })
        .thenApply(RegionRequest.Oldest::new);
  }

  CompletableFuture<RegionRequest.Searched> search(SearchArchived request) {
    ScanPlan plan = request.plan();
    RegionCheckpoint any = request.regions().getFirst().checkpoint();
    return BackupCopies.join(
            searches,
            new Question(
                request.folder(),
                any.stamp(),
                any.regionId(),
                List.of(plan.table(), plan.minTime(), plan.maxTime())),
            () -> {
              CompletableFuture<Boolean> found = completedFuture(false);
              for (Archived.Region region : request.regions()) {
                found =
                    found.thenCompose(already ->
                        already
                            ? completedFuture(true)
                            : new Source(request.folder(), region).hasAny(plan));
              }
              return found;
            })
        .thenApply(RegionRequest.Searched::new);
  }

  /** One region where it lies in the archive. */
  private final class Source implements CheckpointedRegion.Origin {
    final ArchiveFolder folder;
    boolean attaches;
    private final Archived.Region region;
    private final Map<ObjectName, Place> places = new HashMap<>();
    private final Set<Place> readInPart = new LinkedHashSet<>();

    Source(String path, Archived.Region region) {
      folder = new ArchiveFolder(services.loop(), path);
      this.region = region;
    }

    /** The new objects take memory until {@code use} has ended. */
    <R> CompletableFuture<R> rebuild(Outlet outlet, Function<Flushed, CompletableFuture<R>> use) {
      return turns.inTurn(
          folder.files().path(),
          () ->
              readListing()
                  .thenCompose(
                      _ -> CheckpointedRegion.rebuild(services, region.checkpoint(), this, outlet))
                  .thenCompose(use)
                  .exceptionallyComposeAsync(this::explain, services.loop()));
    }

    private CompletableFuture<?> readListing() {
      Place listing = region.listing();
      return listing == null
          ? completedFuture(Done.DONE)
          : reads
              .read(folder, listing)
              .thenAccept(bytes ->
                  Codec.decode(bytes, Archived.Listing.class)
                      .items()
                      .forEach(item -> places.put(item.name(), item.place())));
    }

    CompletableFuture<Long> oldestTime() {
      return rebuild(
          Outlet.forgetting(services),
          flushed -> {
            ObjectName manifest = flushed.contents().manifest();
            return manifest == null
                ? completedFuture(Long.MAX_VALUE)
                : whole(flushed, manifest)
                    .thenApply(bytes -> services.engine().oldestTime(manifest, bytes));
          });
    }

    CompletableFuture<Boolean> hasAny(ScanPlan plan) {
      return rebuild(
          Outlet.forgetting(services),
          flushed -> {
            ObjectName manifest = flushed.contents().manifest();
            return manifest == null
                ? completedFuture(false)
                : new BackedUpRows(services, name -> whole(flushed, name))
                    .hasAny(region.checkpoint().range(), manifest, plan);
          });
    }

    private CompletableFuture<byte[]> whole(Flushed flushed, ObjectName name) {
      if (flushed.handedOn().containsKey(name)) {
        throw new TallowException(
            ErrorCode.LIMIT_EXCEEDED,
            "the archived log of region %d is too long to be searched for expired rows in a storage node's memory; give the storage nodes more"
                .formatted(region.checkpoint().regionId()));
      }
      byte[] made = flushed.made().get(name);
      return made != null ? completedFuture(made) : object(name, 0, -1);
    }

    Place placeOf(ObjectName name) {
      Place place = places.get(name);
      if (place == null) {
        throw folder
            .files()
            .unusable("it lacks " + name + " of region " + region.checkpoint().regionId());
      }
      return place;
    }

    @Override
    public Archived.Remote leftRemote(List<ObjectName> older) {
      return attaches
          ? new Archived.Remote(
              folder.files().path(),
              older.stream().map(name -> new Archived.Item(name, placeOf(name))).toList())
          : Archived.Remote.NONE;
    }

    /** A place's checksum covers a whole object. The engine verifies the parts that it reads. */
    @Override
    public CompletableFuture<byte[]> object(ObjectName name, int offset, int length) {
      Place place = placeOf(name);
      if (length < 0 || place.length() <= ArchiveReads.BLOCK_BYTES) {
        return reads
            .read(folder, place)
            .thenApply(bytes ->
                Arrays.copyOfRange(bytes, offset, length < 0 ? bytes.length : offset + length));
      }
      readInPart.add(place);
      return folder.read(place, offset, length, new Parcel());
    }

    /** The engine cannot name the file of a part that it has found damaged. */
    private <R> CompletableFuture<R> explain(Throwable failure) {
      CompletableFuture<?> verified = completedFuture(Done.DONE);
      for (Place place : readInPart) {
        verified = verified.thenCompose(_ -> folder.read(place));
      }
      return verified.thenCompose(_ -> failedFuture(failure));
    }

    @Override
    public CompletableFuture<SharedLog.Page> records(int log, LogSpan left) {
      Archived.LogPiece piece =
          region.pieces().get(log).stream()
              .filter(each ->
                  each.firstEntry() <= left.firstEntry() && left.firstEntry() < each.endEntry())
              .findAny()
              .orElseThrow(() ->
                  folder
                      .files()
                      .unusable(
                          "it lacks log entry %d of region %d"
                              .formatted(left.firstEntry(), region.checkpoint().regionId())));
      long next = Math.min(piece.endEntry(), left.endEntry());
      long filedUnder = left.filedUnder(region.checkpoint().regionId());
      return reads
          .read(folder, piece.directory())
          .thenComposeAsync(
              directory -> {
                Place group = LogPieces.find(piece, directory, filedUnder, left.epoch());
                return group == null
                    ? completedFuture(new SharedLog.Page(List.of(), new long[0], left.from(next)))
                    : reads
                        .read(folder, group)
                        .thenCompose(frame ->
                            services.loop().offload(() -> LogPieces.read(frame, left, next)));
              },
              services.loop());
    }
  }
}
