package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ObjectName;
import io.tallow.storage.region.CheckpointedRegion;
import io.tallow.storage.region.RemoteObjects;
import io.tallow.storage.region.Services;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionRequest.Largest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A storage node's part in the backup of a checkpoint. */
final class CheckpointExports {
  private static final Duration CHECK_LASTS = Duration.ofMillis(500);

  private record Check(String backupId, long at, CompletableFuture<Done> result) {}

  private record Rebuild(String backupId, long stamp, long regionId) {}

  private final Services services;
  private final CopyMemory memory;
  private final RebuildTurns turns;
  private final Map<Rebuild, CompletableFuture<RegionRequest.Rebuilt>> rebuilds = new HashMap<>();
  private final Map<RegionRequest.ExportObjects, CompletableFuture<Largest>> exports =
      new HashMap<>();
  private @Nullable Check lastCheck;

  CheckpointExports(Services services, CopyMemory memory, RebuildTurns turns) {
    this.turns = turns;
    this.services = services;
    this.memory = memory;
  }

  CompletableFuture<RegionRequest.Rebuilt> rebuild(RegionRequest.Rebuild request) {
    return BackupCopies.join(
        rebuilds,
        new Rebuild(request.backupId(), request.region().stamp(), request.region().regionId()),
        () ->
            turns.inTurn(
                request.folder(),
                () ->
                    CheckpointedRegion.rebuild(
                            services,
                            request.region(),
                            CheckpointedRegion.Outlet.storing(
                                services, (name, bytes) -> write(request, name, bytes)))
                        .thenCompose(flushed -> store(request, flushed))));
  }

  private CompletableFuture<RegionRequest.Rebuilt> store(
      RegionRequest.Rebuild request, CheckpointedRegion.Flushed flushed) {
    CompletableFuture<Done> stored = completedFuture(Done.DONE);
    for (var object : flushed.made().entrySet()) {
      stored = stored.thenCompose(_ -> write(request, object.getKey(), object.getValue()));
    }
    var largest =
        new Largest(
            Stream.concat(
                    flushed.made().values().stream().map(bytes -> bytes.length),
                    flushed.handedOn().values().stream())
                .reduce(0, Math::max));
    return stored.thenApply(_ ->
        new RegionRequest.Rebuilt(
            flushed.contents(), flushed.older(), largest, flushed.wereRemote()));
  }

  private CompletableFuture<Done> write(
      RegionRequest.Rebuild request, ObjectName name, byte[] bytes) {
    var folder = new BackupFolder(services.loop(), request.folder());
    String file = BackupFolder.objectFile(request.filedUnder(), name);
    return checkClaim(folder, request.backupId())
        .thenCompose(_ ->
            memory.toFolder(
                folder.path(), () -> completedFuture(bytes), parcel -> folder.write(file, parcel)));
  }

  CompletableFuture<Largest> export(RegionRequest.ExportObjects request) {
    var folder = new BackupFolder(services.loop(), request.folder());
    return BackupCopies.join(
        exports,
        request,
        () -> {
          CompletableFuture<Integer> largest =
              checkClaim(folder, request.backupId()).thenApply(_ -> 0);
          for (ObjectName name : request.objects()) {
            largest =
                largest.thenCompose(
                    most -> copy(request, name, folder).thenApply(bytes -> Math.max(most, bytes)));
          }
          return largest.thenApply(Largest::new);
        });
  }

  /** Gives the object's size. Media decay without a sign, so it reads a file that is there. */
  private CompletableFuture<Integer> copy(
      RegionRequest.ExportObjects request, ObjectName name, BackupFolder folder) {
    String file = BackupFolder.objectFile(request.filedUnder(), name);
    int[] size = {0};
    return memory
        .toFolder(
            folder.path(),
            () ->
                read(request, name)
                    .thenApply(bytes -> {
                      size[0] = bytes.length;
                      return bytes;
                    }),
            parcel ->
                folder
                    .holds(file, parcel)
                    .thenCompose(
                        held -> held ? completedFuture(Done.DONE) : folder.write(file, parcel)))
        .thenApply(_ -> size[0]);
  }

  private CompletableFuture<byte[]> read(RegionRequest.ExportObjects request, ObjectName name) {
    RemoteObjects remote = new RemoteObjects(services.loop()).learn(request.remote());
    return remote.has(name)
        ? remote.read(name, 0, -1)
        : CheckpointedRegion.lost(
            services.objects().get(request.placement(), request.regionId(), name, 0, -1));
  }

  /** Stops the work for a backup that has ended. Small regions share one look at the folder. */
  private CompletableFuture<Done> checkClaim(BackupFolder folder, String backupId) {
    long now = services.loop().nanoTime();
    if (lastCheck == null
        || !lastCheck.backupId.equals(backupId)
        || now - lastCheck.at > CHECK_LASTS.toNanos()) {
      lastCheck = new Check(backupId, now, folder.checkClaim(backupId));
    }
    return lastCheck.result;
  }
}
