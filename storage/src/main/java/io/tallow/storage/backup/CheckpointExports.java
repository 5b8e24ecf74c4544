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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
                    CheckpointedRegion.rebuild(services, request.region())
                        .thenCompose(flushed -> store(request, flushed))));
  }

  private CompletableFuture<RegionRequest.Rebuilt> store(
      RegionRequest.Rebuild request, CheckpointedRegion.Flushed flushed) {
    var folder = new BackupFolder(services.loop(), request.folder());
    CompletableFuture<Done> stored =
        flushed.made().isEmpty()
            ? completedFuture(Done.DONE)
            : checkClaim(folder, request.backupId());
    for (var object : flushed.made().entrySet()) {
      String file = BackupFolder.objectFile(request.filedUnder(), object.getKey());
      stored =
          stored.thenCompose(_ ->
              memory.toFolder(
                  folder.path(),
                  () -> completedFuture(object.getValue()),
                  parcel -> folder.write(file, parcel)));
    }
    List<ObjectName> older =
        flushed.contents().objects().stream()
            .filter(name -> !flushed.made().containsKey(name))
            .toList();
    var largest =
        new Largest(
            flushed.made().values().stream().mapToInt(bytes -> bytes.length).max().orElse(0));
    return stored.thenApply(
        _ -> new RegionRequest.Rebuilt(flushed.contents(), older, largest, flushed.wereRemote()));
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
